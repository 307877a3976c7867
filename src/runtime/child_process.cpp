#include "runtime/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace ldfs {
namespace {

// The headers of glibc 2.28 lack close_range(). Only managers and local clusters need the call.
constexpr int kCloseRangeCall = 436;
constexpr unsigned kCloseRangeCloexec = 4;

std::vector<char*> get_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Returns false if `parent` has exited already.
bool set_parent_death_signal(pid_t parent) {
  return prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent;
}

// Runs between fork() and exec, so it makes only async-signal-safe calls. Returns on failure.
void execute_program(const SpawnOptions& options, pid_t parent, char** arguments,
                     char** environment) {
  if (options.dies_with_parent && !set_parent_death_signal(parent)) return;
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if (setsid() < 0 || sigprocmask(SIG_SETMASK, &no_signals, nullptr) != 0 ||
      dup2(options.output_descriptor, STDOUT_FILENO) < 0 ||
      dup2(options.output_descriptor, STDERR_FILENO) < 0 ||
      dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) < 0) {
    return;
  }
  syscall(kCloseRangeCall, STDERR_FILENO + 1, ~0U, kCloseRangeCloexec);
  if (options.inherited_descriptor >= 0) fcntl(options.inherited_descriptor, F_SETFD, 0);
  execvpe(arguments[0], arguments, environment);
}

}  // namespace

StatusOr<pid_t> spawn_process(SpawnOptions options) {
  const std::string context = fmt::format("start {:?}", options.arguments.front());
  std::vector<char*> arguments = get_pointers(options.arguments);
  std::vector<char*> environment;
  if (options.environment) environment = get_pointers(*options.environment);

  // The child writes its errno to this pipe, which a successful exec closes instead.
  std::array<int, 2> error_pipe{};
  if (pipe2(error_pipe.data(), O_CLOEXEC) != 0) return make_system_error(context);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child == 0) {
    execute_program(options, parent, arguments.data(),
                    options.environment ? environment.data() : environ);
    std::ignore = write(error_pipe[1], &errno, sizeof(int));
    _exit(1);
  }
  int error_number = child < 0 ? errno : 0;
  close(error_pipe[1]);
  std::ignore = TEMP_FAILURE_RETRY(read(error_pipe[0], &error_number, sizeof(error_number)));
  close(error_pipe[0]);
  if (error_number == 0) return child;
  if (child > 0) waitpid(child, nullptr, 0);
  errno = error_number;
  return make_system_error(context);
}

StatusOr<pid_t> fork_process(absl::FunctionRef<int()> run_child) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return make_system_error("cannot start a process");
  if (child == 0) _exit(set_parent_death_signal(parent) ? run_child() : 1);
  return child;
}

}  // namespace ldfs
