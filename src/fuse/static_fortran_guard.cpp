#include "fuse/static_fortran_guard.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "common/local_file.h"
#include "common/log.h"
#include "fuse/caller.h"

namespace ldfs {
namespace {

// Only the beginnings of the preload library's markers, or it would take this program for Fortran.
constexpr std::string_view kGfortranMarker = "GFORTRAN_UNBUFFERED_PRECONN";
constexpr std::string_view kFlangMarker = "fatal Fortran runtime err";

// Sends no request to a mount.
bool is_program_on_mount(pid_t thread_id) {
  struct statx status{};
  const std::string path = fmt::format("/proc/{}/exe", thread_id);
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0) return true;
  const StatusOr<std::string> table = read_local_file(fmt::format("/proc/{}/mountinfo", thread_id));
  if (!table.ok()) return true;
  const std::string device = fmt::format(" {}:{} ", status.stx_dev_major, status.stx_dev_minor);
  const std::vector<std::string> lines = absl::StrSplit(*table, '\n');
  return std::ranges::any_of(lines, [&](const std::string& line) {
    return absl::StrContains(line, device) && absl::StrContains(line, " - fuse.ldfs ");
  });
}

}  // namespace

Task<> StaticFortranGuard::handle_failure(pid_t thread_id, Status status) {
  if (status.ok() || thread_id == 0 || thread_id == thread_.get_thread_id()) co_return;
  if (!co_await thread_.run([this, thread_id] { return is_static_fortran_program(thread_id); })) {
    co_return;
  }
  log_error(
      "thread {}: sending SIGBUS, because its static Fortran runtime could hide this error: {}",
      thread_id, get_message(status));
  syscall(SYS_tkill, thread_id, SIGBUS);
}

Task<> StaticFortranGuard::handle_query_failure(pid_t thread_id, Status status) {
  // These describe the path, or need no fault.
  constexpr std::array kOrdinaryErrors{ENOENT,       ENOTDIR, EACCES, EPERM,  ELOOP,
                                       ENAMETOOLONG, EROFS,   EINVAL, ESTALE, EINTR};
  if (std::ranges::count(kOrdinaryErrors, get_errno(status)) > 0) co_return;
  if (thread_id == 0 || thread_id == thread_.get_thread_id()) co_return;
  // Reading such a program would time out too, and every unreadable program counts as Fortran.
  if (co_await thread_.run([thread_id] { return is_program_on_mount(thread_id); })) co_return;
  co_await handle_failure(thread_id, std::move(status));
}

bool StaticFortranGuard::is_static_fortran_program(pid_t thread_id) {
  const auto names_library = [&](std::string_view file_name) {
    return absl::StrContains(read_thread_file(thread_id, file_name), "libldfs_preload.so");
  };
  if (!names_library("environ") || names_library("maps")) return false;
  const std::string path = fmt::format("/proc/{}/exe", thread_id);
  struct stat status{};
  const bool is_known = stat(path.c_str(), &status) == 0;
  if (is_known && last_program_ == std::pair(status.st_dev, status.st_ino))
    return is_last_program_fortran_;
  const StatusOr<std::string> program = read_local_file(path);
  if (!program.ok()) return true;
  last_program_ = {status.st_dev, status.st_ino};
  is_last_program_fortran_ = program->find(kGfortranMarker) != std::string::npos ||
                             program->find(kFlangMarker) != std::string::npos;
  return is_last_program_fortran_;
}

}  // namespace ldfs
