#include "bench/process_group.h"

#include <sys/wait.h>

#include <array>
#include <csignal>
#include <thread>
#include <vector>

#include "common/file_descriptor.h"
#include "common/types.h"
#include "runtime/child_process.h"

namespace ldfs::bench {
namespace {

Status wait_for_exit(pid_t process, absl::FunctionRef<void()> on_poll) {
  int status = 0;
  while (waitpid(process, &status, WNOHANG) == 0) {
    on_poll();
    std::this_thread::sleep_for(10ms);
  }
  if (status == 0) return OkStatus();
  return WIFSIGNALED(status)
             ? make_error(ECHILD, "process {} was killed by signal {}", process, WTERMSIG(status))
             : make_error(ECHILD, "process {} exited with status {}", process, WEXITSTATUS(status));
}

}  // namespace

Status run_process_group(uint32_t process_count, absl::FunctionRef<void(uint32_t)> run_process,
                         absl::FunctionRef<void()> on_poll) {
  // The end of this pipe's stream is the signal to start.
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) return make_system_error("cannot create a pipe");
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  // An inherited SIG_IGN would discard the exit statuses.
  signal(SIGCHLD, SIG_DFL);

  std::vector<pid_t> processes;
  Status status;
  for (uint32_t index = 0; index < process_count && status.ok(); ++index) {
    const StatusOr<pid_t> process = fork_process([&] {
      write_end = {};
      char byte = 0;
      if (read(read_end.get(), &byte, 1) != 0) return 1;
      run_process(index);
      return 0;
    });
    if (process.ok()) {
      processes.push_back(*process);
    } else {
      status = process.status();
      for (const pid_t started : processes) kill(started, SIGKILL);
    }
  }
  write_end = {};
  for (const pid_t process : processes) status.Update(wait_for_exit(process, on_poll));
  return status;
}

}  // namespace ldfs::bench
