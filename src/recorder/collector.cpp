#include "recorder/collector.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>

#include <random>

#include "common/checksum.h"
#include "common/codec.h"
#include "common/local_file.h"
#include "common/log.h"
#include "runtime/resolver.h"

namespace ldfs::check {
namespace {

constexpr uint64_t kProtocolId = 0x3130'6b63'7366'646c;  // "ldfsck01"
constexpr Duration kResendInterval = 100ms;
constexpr int kWarningAttemptCount = 5s / kResendInterval;
constexpr int kMaxAttemptCount = 10min / kResendInterval;

struct CollectorRequest {
  uint64_t protocol_id = kProtocolId;
  uint64_t request_id = 0;
  LogId log_id = 0;  // 0 asks only for the time.
  uint64_t offset = 0;
  std::string bytes;

  bool is_valid() const { return protocol_id == kProtocolId; }
};

struct CollectorReply {
  uint64_t request_id = 0;
  uint64_t reference_id = 0;
  Duration time{};
  uint64_t log_size = 0;
};

uint64_t get_local_reference_id() {
  static const uint64_t id =
      compute_crc32c(read_local_file("/proc/sys/kernel/random/boot_id").value_or(""));
  return id;
}

// Returns the log's size. A duplicated or reordered request changes nothing.
StatusOr<uint64_t> append_to_log(const std::filesystem::path& path,
                                 const CollectorRequest& request) {
  const StatusOr<FileDescriptor> file = open_local_file(path, O_WRONLY | O_CREAT | O_APPEND);
  LDFS_RETURN_IF_ERROR(file.status());
  const uint64_t size = lseek(file->get(), 0, SEEK_END);
  if (size != request.offset) return size;
  const ssize_t count = write(file->get(), request.bytes.data(), request.bytes.size());
  if (count < 0) return make_system_error(fmt::format("write {:?}", path.string()));
  return size + count;
}

}  // namespace

class DatagramSocket {
 public:
  static StatusOr<DatagramSocket> open(const std::string& address) {
    const StatusOr<SocketAddress> socket_address = look_up_address(address);
    LDFS_RETURN_IF_ERROR(socket_address.status());
    DatagramSocket result;
    result.collector_name_ = address;
    result.collector_address_ = *socket_address;
    result.descriptor_ =
        FileDescriptor(socket(socket_address->storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (!result.descriptor_.is_open()) return make_system_error("socket");
    return result;
  }

  // Makes this the collector's socket, and returns its port.
  StatusOr<uint16_t> bind_address() {
    // Holds a request from each of thousands of clients, as far as net.core.rmem_max allows.
    const int buffer_size = 32 * kMiB;
    SocketAddress bound;
    if (setsockopt(descriptor_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof(int)) != 0 ||
        bind(descriptor_.get(), collector_address_.get(), collector_address_.size) != 0 ||
        getsockname(descriptor_.get(), bound.get(), &bound.size) != 0) {
      return make_system_error(fmt::format("bind {:?}", collector_name_));
    }
    return ntohs(reinterpret_cast<sockaddr_in*>(bound.get())->sin_port);
  }

  // A failure to send is treated as a lost datagram.
  void send_message(const auto& message, SocketAddress destination) const {
    const std::string bytes = encode(message);
    sendto(descriptor_.get(), bytes.data(), bytes.size(), 0, destination.get(), destination.size);
  }

  // Skips malformed datagrams. Returns nothing after kResendInterval without any.
  template <typename Message>
  std::optional<Message> receive_message(SocketAddress& source) const {
    std::array<char, 2 * CollectorClient::kMaxAppendSize> bytes{};
    pollfd event{.fd = descriptor_.get(), .events = POLLIN};
    while (poll(&event, 1, kResendInterval / 1ms) > 0) {
      source = {};
      const ssize_t size = recvfrom(descriptor_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT,
                                    source.get(), &source.size);
      if (size < 0) break;
      StatusOr<Message> message = decode<Message>(std::string_view(bytes.data(), size));
      if (message.ok()) return *std::move(message);
    }
    return std::nullopt;
  }

  StatusOr<CollectorReply> call_collector(CollectorRequest request) {
    request.request_id = next_request_id_++;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      if (attempt == kWarningAttemptCount) {
        log_warning("waiting for the collector at {:?} (UDP)", collector_name_);
      }
      send_message(request, collector_address_);
      SocketAddress source;
      while (const auto reply = receive_message<CollectorReply>(source)) {
        if (reply->request_id == request.request_id) return *reply;
      }
    }
    return make_error(ETIMEDOUT, "the collector at {:?} does not answer", collector_name_);
  }

 private:
  FileDescriptor descriptor_;
  std::string collector_name_;
  SocketAddress collector_address_;
  uint64_t next_request_id_ = generate_random_id();
};

uint64_t generate_random_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

Duration read_monotonic_clock() { return std::chrono::steady_clock::now().time_since_epoch(); }

ClockSample sample_local_clock() {
  const Duration time = read_monotonic_clock();
  return {get_local_reference_id(), time, time, time, /*is_local_reference=*/true};
}

Status run_collector(const std::string& address, const std::filesystem::path& output_directory) {
  LDFS_RETURN_IF_ERROR(create_private_directory(output_directory));
  const StatusOr<FileDescriptor> lock = lock_path(output_directory, 1s);
  LDFS_RETURN_IF_ERROR(lock.status());
  StatusOr<DatagramSocket> socket = DatagramSocket::open(address);
  LDFS_RETURN_IF_ERROR(socket.status());
  const StatusOr<uint16_t> port = socket->bind_address();
  LDFS_RETURN_IF_ERROR(port.status());
  fmt::print("Collecting on UDP port {}\n", *port);
  std::fflush(stdout);

  for (SocketAddress source;;) {
    const auto request = socket->receive_message<CollectorRequest>(source);
    if (!request) continue;
    const StatusOr<uint64_t> log_size =
        request->log_id == 0
            ? 0
            : append_to_log(get_log_path(output_directory, request->log_id), *request);
    LDFS_RETURN_IF_ERROR(log_size.status());
    socket->send_message(CollectorReply{request->request_id, get_local_reference_id(),
                                        read_monotonic_clock(), *log_size},
                         source);
  }
}

StatusOr<CollectorClient> CollectorClient::connect(const std::string& address) {
  StatusOr<DatagramSocket> socket = DatagramSocket::open(address);
  LDFS_RETURN_IF_ERROR(socket.status());
  CollectorClient client;
  client.socket_ = std::make_shared<DatagramSocket>(*std::move(socket));
  return client;
}

StatusOr<ClockSample> CollectorClient::sample_clock() {
  const Duration sent_time = read_monotonic_clock();
  const StatusOr<CollectorReply> reply = socket_->call_collector({});
  LDFS_RETURN_IF_ERROR(reply.status());
  return ClockSample{reply->reference_id, sent_time, reply->time, read_monotonic_clock()};
}

StatusOr<uint64_t> CollectorClient::append_bytes(LogId id, uint64_t offset,
                                                 std::string_view bytes) {
  const StatusOr<CollectorReply> reply =
      socket_->call_collector({.log_id = id, .offset = offset, .bytes = std::string(bytes)});
  LDFS_RETURN_IF_ERROR(reply.status());
  return reply->log_size;
}

}  // namespace ldfs::check
