#include "message_loop.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <span>

#include "common/address.h"

namespace ldfs::model {
namespace {

constexpr size_t kMaxBatchSize = 64;

void check_call(bool has_succeeded, const std::string& context) {
  LDFS_CHECK(has_succeeded, "{}", get_message(make_system_error(context)));
}

sockaddr_in resolve_address(const std::string& address) {
  const HostAndPort parts = parse_address(address).value();
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* result = nullptr;
  check_call(
      getaddrinfo(parts.host.c_str(), std::to_string(parts.port).c_str(), &hints, &result) == 0,
      "cannot resolve " + address);
  const sockaddr_in resolved = *reinterpret_cast<sockaddr_in*>(result->ai_addr);
  freeaddrinfo(result);
  return resolved;
}

void enable_option(int descriptor, int level, int name) {
  const int value = 1;
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

}  // namespace

MessageLoop::MessageLoop() : epoll_descriptor_(epoll_create1(0)) {}

void MessageLoop::listen_on(const std::string& address) {
  sockaddr_in resolved = resolve_address(address);
  if (ntohl(resolved.sin_addr.s_addr) >> 24 != IN_LOOPBACKNET)
    resolved.sin_addr.s_addr = INADDR_ANY;
  listen_descriptor_ = socket(AF_INET, SOCK_STREAM, 0);
  enable_option(listen_descriptor_, SOL_SOCKET, SO_REUSEPORT);
  check_call(
      bind(listen_descriptor_, reinterpret_cast<sockaddr*>(&resolved), sizeof(resolved)) == 0 &&
          listen(listen_descriptor_, 4096) == 0,
      "cannot listen on " + address);
  add_connection(listen_descriptor_);
}

Connection& MessageLoop::connect_to(const std::string& address) {
  const sockaddr_in resolved = resolve_address(address);
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  check_call(
      connect(descriptor, reinterpret_cast<const sockaddr*>(&resolved), sizeof(resolved)) == 0 ||
          errno == EINPROGRESS,
      "cannot connect to " + address);
  return add_connection(descriptor);
}

Connection& MessageLoop::add_connection(int descriptor) {
  enable_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
  fcntl(descriptor, F_SETFL, O_NONBLOCK);
  connections_.push_back({.descriptor = descriptor});
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, {.ptr = &connections_.back()}};
  check_call(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) == 0, "epoll_ctl");
  return connections_.back();
}

void MessageLoop::queue_message(Connection& connection, Message message) {
  connection.send_queue.push_back(message);
  if (!std::exchange(connection.is_dirty, true)) dirty_connections_.push_back(&connection);
}

void MessageLoop::run_iteration(int timeout_ms) {
  for (Connection* connection : dirty_connections_) {
    connection->is_dirty = false;
    send_messages(*connection);
  }
  dirty_connections_.clear();
  std::array<epoll_event, kMaxBatchSize> events;
  const int count = epoll_wait(epoll_descriptor_, events.data(), events.size(), timeout_ms);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    Connection& connection = *static_cast<Connection*>(event.data.ptr);
    if (connection.descriptor == listen_descriptor_) {
      for (int descriptor = 0; (descriptor = accept(listen_descriptor_, nullptr, nullptr)) >= 0;) {
        add_connection(descriptor);
      }
      continue;
    }
    if ((event.events & EPOLLRDHUP) != 0) {
      close(std::exchange(connection.descriptor, -1));
      handle_disconnect();
    }
    if ((event.events & EPOLLIN) != 0) receive_messages(connection);
    if (!connection.is_dirty) send_messages(connection);
  }
}

// One read takes the rest of a payload and the next header.
void MessageLoop::receive_messages(Connection& connection) {
  auto& [header, payload] = connection.incoming;
  while (true) {
    Header next = header;
    const size_t missing = payload != nullptr ? header.payload_size - connection.payload_bytes : 0;
    const std::array parts{
        iovec{missing == 0 ? nullptr : payload + connection.payload_bytes, missing},
        iovec{reinterpret_cast<char*>(&next) + connection.header_bytes,
              sizeof(next) - connection.header_bytes}};
    const ssize_t count = readv(connection.descriptor, parts.data(), parts.size());
    if (count <= 0) return;
    connection.payload_bytes += count;
    if (std::cmp_less(count, missing)) return;
    if (payload != nullptr) handle_message(connection, {header, std::exchange(payload, nullptr)});
    header = next;
    connection.payload_bytes = 0;
    connection.header_bytes += count - missing;
    if (connection.header_bytes < sizeof(next)) return;
    connection.header_bytes = 0;
    if (next.payload_size != 0) {
      payload = allocate_payload();
    } else {
      handle_message(connection, {next});
    }
  }
}

void MessageLoop::send_messages(Connection& connection) {
  std::deque<Message>& queue = connection.send_queue;
  while (!queue.empty()) {
    std::array<iovec, 2 * kMaxBatchSize> parts;
    int part_count = 0;
    size_t skipped = connection.sent_bytes;
    const auto add_part = [&](void* data, size_t size) {
      if (skipped < size)
        parts[part_count++] = {static_cast<char*>(data) + skipped, size - skipped};
      skipped -= std::min(skipped, size);
    };
    for (size_t index = 0; index < std::min(queue.size(), kMaxBatchSize); ++index) {
      add_part(&queue[index].header, sizeof(Header));
      add_part(queue[index].payload, queue[index].header.payload_size);
    }
    const ssize_t count = writev(connection.descriptor, parts.data(), part_count);
    if (count < 0) return;
    connection.sent_bytes += count;
    while (!queue.empty()) {
      const size_t size = sizeof(Header) + queue.front().header.payload_size;
      if (connection.sent_bytes < size) break;
      connection.sent_bytes -= size;
      if (queue.front().payload != nullptr) release_payload(queue.front().payload);
      queue.pop_front();
    }
  }
}

}  // namespace ldfs::model
