#include "fuse/compatibility/open_start.h"

#include <sys/uio.h>

#include <array>
#include <bit>
#include <cstring>
#include <filesystem>

#include "fuse/compatibility/proc_files.h"
#include "preload/open_announcement.h"

namespace ldfs {
namespace {

using preload::OpenAnnouncement;

// Is empty before Linux 5.6, which has no such namespaces.
std::filesystem::path read_time_namespace(const std::string& link_path) {
  std::error_code error;
  return std::filesystem::read_symlink(link_path, error);
}

bool has_same_clock(pid_t thread_id) {
  static const std::filesystem::path own_namespace = read_time_namespace("/proc/self/ns/time");
  return read_time_namespace(get_proc_path(thread_id, "ns/time").value_or("")) == own_namespace;
}

}  // namespace

std::optional<TimePoint> read_announced_start_time(pid_t thread_id, uint64_t stack_pointer,
                                                   uint64_t path_address) {
  std::array<char, OpenAnnouncement::kMaxStackDistance> stack{};
  const iovec source{std::bit_cast<void*>(stack_pointer), stack.size()};
  const iovec destination{stack.data(), stack.size()};
  process_vm_readv(thread_id, &destination, 1, &source, 1, 0);  // Unread bytes stay 0.
  OpenAnnouncement announcement;
  for (size_t offset = 0; offset + sizeof(announcement) <= stack.size();
       offset += alignof(OpenAnnouncement)) {
    std::memcpy(&announcement, &stack[offset], sizeof(announcement));
    if (announcement.magic == OpenAnnouncement::kMagic &&
        announcement.path_address == path_address && announcement.start_time_ns > 0 &&
        has_same_clock(thread_id)) {
      return TimePoint(Duration(announcement.start_time_ns));
    }
  }
  return std::nullopt;
}

}  // namespace ldfs
