#include "fuse/agent/preload_regions.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>

#include <csignal>
#include <cstring>

#include "common/log.h"

namespace ldfs {
namespace {

constexpr size_t kMaxAttachedProcesses = 4096;
// Linux 4.18 has no pidfd to wait on.
constexpr Duration kExitCheckInterval = 1s;

// The seals keep the other process from causing SIGBUS in this one.
StatusOr<std::shared_ptr<PreloadRegion>> map_region(Clock& clock, const FileDescriptor& memory) {
  if (!memory.is_open() || ftruncate(memory.get(), preload::kRegionSize) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error("cannot create shared memory");
  }
  void* region =
      mmap(nullptr, preload::kRegionSize, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (region == MAP_FAILED) return make_system_error("cannot map shared memory");
  const auto unmap_region = [](char* address) { munmap(address, preload::kRegionSize); };
  return std::make_shared<PreloadRegion>(
      clock, std::shared_ptr<char>(static_cast<char*>(region), unmap_region));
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

PreloadWindow& PreloadRegion::get_window(size_t index) {
  if (!windows_[index]) windows_[index] = std::make_unique<PreloadWindow>(clock_, get_slot(index));
  return *windows_[index];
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

std::shared_ptr<PreloadRegion> PreloadRegions::find_region(
    const preload::RegionToken& token) const {
  const auto found = regions_.find(token);
  return found == regions_.end() ? nullptr : found->second;
}

void PreloadRegions::accept_connection() {
  const FileDescriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!connection.is_open() && errno == EAGAIN) return;
  const Status status =
      connection.is_open() ? attach_process(connection.get()) : make_system_error("accept");
  if (!status.ok()) log_warning("a process runs without preloading: {}", get_message(status));
  if (connection.is_open()) return;
  // This releases the waiting processes, and the next one reopens the endpoint.
  listener_watch_.reset();
  listener_ = {};
}

Status PreloadRegions::attach_process(int connection) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  if (peer.pid == 0) return make_error(ESRCH, "it is in another pid namespace");
  detach_process(peer.pid);
  if (processes_.size() >= kMaxAttachedProcesses) {
    return make_error(EMFILE, "{} processes are attached already", processes_.size());
  }
  const FileDescriptor memory(memfd_create("ldfs-preload", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const auto region = map_region(loop_.get_runtime().clock, memory);
  LDFS_RETURN_IF_ERROR(region.status());
  Random& random = loop_.get_runtime().random;
  const preload::RegionToken token{random.generate_uint64(), random.generate_uint64()};
  LDFS_RETURN_IF_ERROR(send_region(connection, token, memory.get()));
  regions_.emplace(token, *region);
  processes_.emplace(peer.pid, token);
  if (!exit_check_timer_.is_pending()) schedule_exit_check();
  return OkStatus();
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
