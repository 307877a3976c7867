#include "fuse/compatibility/proc_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <sstream>

#include "common/local_file.h"
#include "preload/mpi_environment.h"

namespace ldfs {
namespace {

constexpr ino_t kInitialPidNamespaceInode = 0xeffffffc;  // The kernel's PROC_PID_INIT_INO.

// Returns the numbers of the line that starts with `label`, unless `status` has no such line.
std::optional<std::vector<uint32_t>> parse_id_list(std::string_view status,
                                                   std::string_view label) {
  const size_t position = status.find(fmt::format("\n{}:", label));
  if (position == std::string_view::npos) return std::nullopt;
  status.remove_prefix(position + label.size() + 2);
  std::istringstream line(std::string(status.substr(0, status.find('\n'))));
  std::vector<uint32_t> ids;
  for (uint32_t id = 0; line >> id;) ids.push_back(id);
  return ids;
}

// NSpid lists the process's id in the pid namespace of /proc, and in each nested one.
bool does_proc_show_own_pid_namespace() {
  static const bool result = [] {
    const StatusOr<std::string> status = read_local_file("/proc/self/status");
    return status.ok() &&
           parse_id_list(*status, "NSpid").value_or(std::vector<uint32_t>()).size() <= 1;
  }();
  return result;
}

bool does_proc_hide_other_users() {
  const std::string mounts = read_local_file("/proc/self/mounts").value_or("");
  const size_t begin = mounts.rfind(" /proc proc ");
  if (begin == std::string::npos) return false;
  const std::string options = mounts.substr(begin, mounts.find('\n', begin) - begin);
  if (options.find("hidepid=") == std::string::npos) return false;
  const size_t gid_position = options.find(",gid=");
  const gid_t exempt_gid =
      gid_position == std::string::npos ? 0 : std::stoul(options.substr(gid_position + 5));
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  syscall(SYS_capget, &header, capabilities.data());
  return (capabilities[0].effective & CAP_TO_MASK(CAP_SYS_PTRACE)) == 0 &&
         getegid() != exempt_gid && group_member(exempt_gid) == 0;
}

uint64_t parse_field(const std::string& status, std::string_view label, int base = 16) {
  const size_t position = status.find(label);
  if (position == std::string::npos) return 0;
  return std::strtoull(&status[position + label.size()], nullptr, base);
}

std::string read_text_or_empty(pid_t thread_id, std::string_view name) {
  return read_proc_file(thread_id, name).value_or("");
}

}  // namespace

StatusOr<std::string> get_proc_path(pid_t thread_id, std::string_view name) {
  if (thread_id == 0) return make_error(ESRCH, "the caller is outside the mount's pid namespace");
  if (!does_proc_show_own_pid_namespace())
    return make_error(ESRCH, "/proc does not show the mount's pid namespace");
  return fmt::format("/proc/{}/{}", thread_id, name);
}

StatusOr<std::string> read_proc_file(pid_t thread_id, std::string_view name) {
  const StatusOr<std::string> path = get_proc_path(thread_id, name);
  return path.ok() ? read_local_file(*path) : path;
}

StatusOr<std::vector<uint32_t>> read_supplementary_gids(pid_t thread_id, uid_t uid) {
  const StatusOr<std::string> status = read_proc_file(thread_id, "status");
  LDFS_RETURN_IF_ERROR(status.status());
  return parse_supplementary_gids(*status, uid);
}

StatusOr<std::vector<uint32_t>> parse_supplementary_gids(std::string_view status, uid_t uid) {
  const auto uids = parse_id_list(status, "Uid");
  auto gids = parse_id_list(status, "Groups");
  if (!uids || !gids || std::ranges::count(*uids, uid) == 0)
    return make_error(ESRCH, "/proc does not show the credentials of the request of uid {}", uid);
  return *std::move(gids);
}

MemoryMap parse_memory_map(std::string_view text) {
  MemoryMap map;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n', absl::SkipEmpty())) {
    std::istringstream fields{std::string(line)};
    MemoryMapping mapping;
    char separator = 0;
    std::string permissions;
    std::string device;
    fields >> std::hex >> mapping.begin >> separator >> mapping.end >> permissions >>
        mapping.file_offset >> device >> std::dec >> mapping.inode;
    std::getline(fields >> std::ws, mapping.path);
    map.push_back(std::move(mapping));
  }
  return map;
}

bool has_mapping_of(const MemoryMap& map, std::string_view file_name_prefix) {
  return std::ranges::any_of(map, [file_name_prefix](const MemoryMapping& mapping) {
    return preload::has_file_name_prefix(mapping.path, file_name_prefix);
  });
}

Status check_caller_visibility(bool serves_other_users) {
  struct stat pid_namespace{};
  if (!does_proc_show_own_pid_namespace() || (stat("/proc/self/ns/pid", &pid_namespace) == 0 &&
                                              pid_namespace.st_ino != kInitialPidNamespaceInode)) {
    return make_error(ESRCH,
                      "the mount cannot examine callers outside its pid namespace; if there are "
                      "any, run it in the host's pid namespace, with the host's /proc");
  }
  if (serves_other_users && does_proc_hide_other_users()) {
    return make_error(EACCES,
                      "/proc hides the processes of other users (hidepid); give the mount "
                      "CAP_SYS_PTRACE, or the group of the gid option of /proc");
  }
  return OkStatus();
}

int read_status_flags(pid_t thread_id, int descriptor) {
  const std::string text = read_text_or_empty(thread_id, fmt::format("fdinfo/{}", descriptor));
  return static_cast<int>(parse_field(text, "\nflags:", 8));
}

std::optional<uint64_t> read_file_offset(pid_t thread_id, int descriptor, uint64_t inode) {
  const std::string text = read_text_or_empty(thread_id, fmt::format("fdinfo/{}", descriptor));
  const uint64_t shown_inode = parse_field(text, "\nino:", 10);  // Since Linux 5.14.
  if (text.empty() || (shown_inode != 0 && shown_inode != inode)) return std::nullopt;
  return parse_field(text, "pos:", 10);
}

std::optional<uint64_t> read_file_size_limit(pid_t thread_id) {
  // With the id 0, prlimit() would return the limit of this process.
  if (rlimit limit{}; thread_id != 0 && prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) == 0)
    return limit.rlim_cur;
  // prlimit() needs CAP_SYS_RESOURCE, or the same uids and gids. This file needs neither.
  return parse_file_size_limit(read_text_or_empty(thread_id, "limits"));
}

std::optional<uint64_t> parse_file_size_limit(std::string_view limits) {
  constexpr std::string_view kLabel = "\nMax file size ";
  const size_t position = limits.find(kLabel);
  if (position == std::string_view::npos) return std::nullopt;
  std::string word;
  std::istringstream(std::string(limits.substr(position + kLabel.size()))) >> word;
  if (word == "unlimited") return RLIM_INFINITY;
  uint64_t limit = 0;
  return absl::SimpleAtoi(word, &limit) ? std::optional(limit) : std::nullopt;
}

bool has_file_size_limit(pid_t thread_id) {
  return read_file_size_limit(thread_id).value_or(RLIM_INFINITY) != RLIM_INFINITY;
}

bool is_io_uring_worker(pid_t thread_id) {
  return read_text_or_empty(thread_id, "comm").starts_with("iou-wrk");
}

bool is_io_uring_thread(pid_t thread_id) {
  return read_text_or_empty(thread_id, "comm").starts_with("iou-");
}

bool is_program_visible(pid_t thread_id) {
  char character = 0;
  return readlink(get_proc_path(thread_id, "exe").value_or("").c_str(), &character, 1) == 1;
}

std::optional<std::string_view> find_variable(std::string_view environment, std::string_view name) {
  while (!environment.empty()) {
    const std::string_view entry = environment.substr(0, environment.find('\0'));
    if (entry.starts_with(name) && entry.substr(name.size()).starts_with('='))
      return entry.substr(name.size() + 1);
    environment.remove_prefix(std::min(entry.size() + 1, environment.size()));
  }
  return std::nullopt;
}

uint32_t read_process_id(pid_t thread_id) {
  // A main thread has its process's id. Checking that is cheaper than formatting the status.
  if (access(get_proc_path(thread_id, "status").value_or("").c_str(), R_OK) == 0 &&
      syscall(SYS_tgkill, thread_id, thread_id, 0) == 0) {
    return thread_id;
  }
  return parse_field(read_text_or_empty(thread_id, "status"), "\nTgid:", 10);
}

SignalMasks read_signal_masks(pid_t thread_id, uint64_t deferred_signals) {
  const std::string status = read_text_or_empty(thread_id, "status");
  uint64_t process_signals = parse_field(status, "\nShdPnd:");
  if ((process_signals & deferred_signals) != 0) {
    // The kernel gives a process's signal to its main thread, unless that blocks it or has exited.
    const auto process_id = static_cast<pid_t>(parse_field(status, "\nTgid:", 10));
    const std::string main_status = read_text_or_empty(process_id, "status");
    if (main_status.find("\nState:\tZ") == std::string::npos)
      process_signals &= ~deferred_signals | parse_field(main_status, "\nSigBlk:");
  }
  return {.pending = (parse_field(status, "\nSigPnd:") | process_signals) &
                     (~parse_field(status, "\nSigBlk:") | deferred_signals),
          .caught_or_ignored = parse_field(status, "\nSigCgt:") | parse_field(status, "\nSigIgn:")};
}

}  // namespace ldfs
