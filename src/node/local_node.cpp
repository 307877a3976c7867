#include "node/local_node.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "common/local_file.h"
#include "runtime/child_process.h"

namespace ldfs {
namespace {

namespace fs = std::filesystem;

constexpr Duration kKillTimeout = 60s;
constexpr size_t kLogTailLineCount = 3;

}  // namespace

bool LocalNode::is_running() const {
  return get_errno(lock_path(directory_, 0s).status()) == EBUSY;
}

std::string LocalNode::format_log_tail() const {
  const fs::path path = directory_ / "log";
  std::ifstream log(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("{} ends with:\n  {}", path.string(), absl::StrJoin(lines, "\n  "));
}

Status LocalNode::start(Duration exit_timeout) const {
  const auto lock = lock_path(directory_, is_being_killed() ? kKillTimeout : exit_timeout);
  if (!lock.ok()) return get_errno(lock.status()) == EBUSY ? OkStatus() : lock.status();
  const auto log = open_local_file(directory_ / "log", O_WRONLY | O_CREAT | O_APPEND);
  if (!log.ok()) return log.status();
  const StatusOr<pid_t> pid =
      spawn_process({.arguments = {fs::read_symlink("/proc/self/exe"), role_, "run", "--config",
                                   fs::absolute(directory_ / (role_ + ".toml"))},
                     .output_descriptor = log->get(),
                     .inherited_descriptor = lock->get()});
  if (!pid.ok()) return pid.status();
  const fs::path new_pid_path = directory_ / "pid.new";
  if (!(std::ofstream(new_pid_path) << *pid << '\n' << std::flush)) {
    ::kill(*pid, SIGKILL);
    return make_system_error(new_pid_path);
  }
  fs::rename(new_pid_path, directory_ / "pid");
  return OkStatus();
}

Status LocalNode::kill() const {
  const pid_t pid = read_pid();
  if (!is_running()) return OkStatus();
  if (pid <= 0) return make_error(ESRCH, "{} is running, but has no valid pid file", get_name());
  if (::kill(pid, SIGKILL) == 0 || errno == ESRCH) return OkStatus();
  return make_system_error("kill " + get_name());
}

Status LocalNode::wait_for_exit() const {
  for (const fs::path& path : {directory_, directory_ / "data"}) {
    if (fs::exists(path)) LDFS_RETURN_IF_ERROR(lock_path(path, kKillTimeout).status());
  }
  return OkStatus();
}

pid_t LocalNode::read_pid() const {
  pid_t pid = 0;
  std::ifstream(directory_ / "pid") >> pid;
  return pid;
}

// SIGKILL stays pending for as long as the process takes to exit.
bool LocalNode::is_being_killed() const {
  std::ifstream status(fmt::format("/proc/{}/status", read_pid()));
  uint64_t pending_signals = 0;
  for (std::string word; status >> word;) {
    if (word == "ShdPnd:") status >> std::hex >> pending_signals;
  }
  return (pending_signals >> (SIGKILL - 1) & 1) != 0;
}

}  // namespace ldfs
