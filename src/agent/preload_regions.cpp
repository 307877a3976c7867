#include "agent/preload_regions.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <cstring>
#include <optional>
#include <utility>

#include "common/log.h"
#include "preload/region_mapping.h"

namespace ldfs {
namespace {

constexpr size_t kMaxAttachedProcesses = 4096;
// Linux 4.18 has no pidfd to wait on.
constexpr Duration kExitCheckInterval = 1s;

FileDescriptor create_memory() {
  return FileDescriptor(memfd_create("ldfs-preload", MFD_CLOEXEC | MFD_ALLOW_SEALING));
}

// Sends no request to a file system.
std::optional<dev_t> read_device(const FileDescriptor& file) {
  struct statx status;
  if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0)
    return std::nullopt;
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// The caller chooses the descriptor, so this opens it only once it is known to be a memfd. Opening
// another file could block, or use privileges that the caller lacks.
StatusOr<FileDescriptor> open_offered_memory(pid_t thread_id, int64_t descriptor) {
  const std::string path = fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
  const FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!file.is_open()) return make_system_error(fmt::format("cannot open {}", path));
  const std::optional<dev_t> device = read_device(file);
  if (!device || device != read_device(create_memory()))
    return make_error(EINVAL, "{} is no memfd", path);
  FileDescriptor memory(open(fmt::format("/proc/thread-self/fd/{}", file.get()).c_str(),
                             O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!memory.is_open()) return make_system_error(fmt::format("cannot reopen {}", path));
  return memory;
}

StatusOr<std::shared_ptr<PreloadRegion>> map_region(Clock& clock, const FileDescriptor& memory) {
  // The seal keeps the other process from causing SIGBUS in this one.
  const int seals = fcntl(memory.get(), F_GET_SEALS);
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 ||
      std::cmp_less(lseek(memory.get(), 0, SEEK_END), preload::kRegionSize)) {
    return make_error(EINVAL, "the region lacks F_SEAL_SHRINK, or has less than {} bytes",
                      preload::kRegionSize);
  }
  char* const region = preload::map_aligned_region(memory.get());
  if (!region) return make_system_error("cannot map shared memory");
  const auto unmap_region = [](char* address) { munmap(address, preload::kRegionSize); };
  return std::make_shared<PreloadRegion>(clock, std::shared_ptr<char>(region, unmap_region));
}

Status send_region(int connection, preload::RegionToken token, int memory) {
  preload::AttachMessage message(token);
  cmsghdr* control = CMSG_FIRSTHDR(message.get_header());
  control->cmsg_len = CMSG_LEN(sizeof(memory));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), &memory, sizeof(memory));
  if (sendmsg(connection, message.get_header(), MSG_NOSIGNAL | MSG_DONTWAIT) < 0) {
    return make_system_error("cannot send shared memory");
  }
  return OkStatus();
}

}  // namespace

PreloadQueue& PreloadRegion::get_queue(size_t index) {
  if (!queues_[index]) queues_[index] = std::make_unique<PreloadQueue>(clock_, get_slot(index));
  return *queues_[index];
}

StatusOr<preload::Endpoint> PreloadRegions::open_endpoint() {
  if (listener_watch_) return endpoint_;
  endpoint_ = {preload::kProtocolId, {AF_UNIX}};
  // The leading zero byte makes the name abstract, so no file is left behind.
  const std::string name =
      fmt::format("ldfs-preload-{:016x}", loop_.get_runtime().random.generate_uint64());
  std::ranges::copy(name, &endpoint_.address.sun_path[1]);
  listener_ = FileDescriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const auto* address = reinterpret_cast<const sockaddr*>(&endpoint_.address);
  if (!listener_.is_open() || bind(listener_.get(), address, sizeof(sockaddr_un)) != 0 ||
      listen(listener_.get(), SOMAXCONN) != 0) {
    return make_system_error("cannot listen for the preload library");
  }
  auto watch =
      loop_.watch_descriptor(listener_.get(), EPOLLIN, [this](uint32_t) { accept_connection(); });
  LDFS_RETURN_IF_ERROR(watch.status());
  listener_watch_ = *std::move(watch);
  return endpoint_;
}

void PreloadRegions::accept_connection() {
  const FileDescriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!connection.is_open() && errno == EAGAIN) return;
  const Status status = connection.is_open() ? attach_connected_process(connection.get())
                                             : make_system_error("accept");
  if (!status.ok()) log_warning("a process gets no shared memory: {}", get_message(status));
  if (connection.is_open()) return;
  // This releases the waiting processes, and the next one reopens the endpoint.
  listener_watch_.reset();
  listener_ = {};
}

Status PreloadRegions::attach_offered_region(pid_t process_id, pid_t thread_id,
                                             const preload::RegionOffer& offer) {
  const StatusOr<FileDescriptor> memory = open_offered_memory(thread_id, offer.descriptor);
  LDFS_RETURN_IF_ERROR(memory.status());
  const auto region = map_region(loop_.get_runtime().clock, *memory);
  LDFS_RETURN_IF_ERROR(region.status());
  // This shows that the memory is the caller's, even if /proc belongs to another pid namespace.
  if (std::memcmp((*region)->get_slot(0), offer.token.data(), sizeof(offer.token)) != 0 ||
      regions_.contains(offer.token)) {
    return make_error(EINVAL, "the region does not start with an unused token");
  }
  return add_region(process_id, offer.token, *region);
}

Status PreloadRegions::attach_connected_process(int connection) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  const FileDescriptor memory = create_memory();
  if (!memory.is_open() || ftruncate(memory.get(), preload::kRegionSize) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error("cannot create shared memory");
  }
  const auto region = map_region(loop_.get_runtime().clock, memory);
  LDFS_RETURN_IF_ERROR(region.status());
  Random& random = loop_.get_runtime().random;
  const preload::RegionToken token{random.generate_uint64(), random.generate_uint64()};
  LDFS_RETURN_IF_ERROR(add_region(peer.pid, token, *region));
  return send_region(connection, token, memory.get());
}

Status PreloadRegions::add_region(pid_t pid, const preload::RegionToken& token,
                                  const std::shared_ptr<PreloadRegion>& region) {
  if (pid == 0) return make_error(ESRCH, "it is outside the mount's pid namespace");
  detach_process(pid);
  if (processes_.size() >= kMaxAttachedProcesses) {
    return make_error(EUSERS, "{} processes are attached already", processes_.size());
  }
  regions_.emplace(token, region);
  processes_.emplace(pid, token);
  if (!exit_check_timer_.is_pending()) schedule_exit_check();
  return OkStatus();
}

StatusOr<std::shared_ptr<PreloadRegion>> PreloadRegions::find_region(const preload::QueueStep& step,
                                                                     const AgentFile& file) const {
  const auto found = regions_.find(step.token);
  if (found == regions_.end()) return make_error(ENXIO, "unknown region token");
  if (step.slot_index >= preload::kSlotCount || step.operation > preload::Operation::kWrite ||
      step.kind > preload::CallKind::kConcurrent) {
    return make_error(EINVAL, "invalid slot_index, operation or kind");
  }
  if (step.inode != file.get_layout().inode)
    return make_error(EXDEV, "the descriptor no longer refers to inode {}", step.inode);
  return found->second;
}

LivenessCheck PreloadRegions::make_call_check(
    const preload::WriteAnnouncement& announcement) const {
  const auto found = regions_.find(announcement.token);
  if (found == regions_.end() || announcement.slot_index >= preload::kSlotCount) return nullptr;
  preload::QueueControl& control = found->second->get_control(announcement.slot_index);
  return [memory = found->second->get_memory(), &control, number = control.owner_number.load()] {
    return control.has_owner() && control.owner_number == number;
  };
}

void PreloadRegions::detach_process(pid_t pid) {
  if (const auto process = processes_.extract(pid)) regions_.erase(process.mapped());
}

void PreloadRegions::detach_processes() {
  processes_.clear();
  regions_.clear();
}

void PreloadRegions::schedule_exit_check() {
  exit_check_timer_.start(kExitCheckInterval, [this] {
    for (auto position = processes_.begin(); position != processes_.end();) {
      const pid_t pid = position++->first;
      if (kill(pid, 0) != 0 && errno == ESRCH) detach_process(pid);
    }
    if (!processes_.empty()) schedule_exit_check();
  });
}

}  // namespace ldfs
