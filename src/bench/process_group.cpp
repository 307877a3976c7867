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

// A barrier of forked processes, which is the end of a pipe's stream. So a process that dies has
// arrived.
class Barrier {
 public:
  static StatusOr<Barrier> create() {
    std::array<int, 2> ends{};
    if (pipe(ends.data()) != 0) return make_system_error("cannot create a pipe");
    return Barrier(ends);
  }

  void record_arrival() { write_end_ = {}; }
  bool wait_for_others() {
    record_arrival();
    char byte = 0;
    return read(read_end_.get(), &byte, 1) == 0;
  }

 private:
  explicit Barrier(std::array<int, 2> ends) : read_end_(ends[0]), write_end_(ends[1]) {}

  FileDescriptor read_end_;
  FileDescriptor write_end_;
};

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
  StatusOr<Barrier> start = Barrier::create();
  LDFS_RETURN_IF_ERROR(start.status());
  // An exit takes milliseconds of CPU time, which would delay the processes that are still running.
  StatusOr<Barrier> end = Barrier::create();
  LDFS_RETURN_IF_ERROR(end.status());
  // An inherited SIG_IGN would discard the exit statuses.
  signal(SIGCHLD, SIG_DFL);

  std::vector<pid_t> processes;
  Status status;
  for (uint32_t index = 0; index < process_count && status.ok(); ++index) {
    const StatusOr<pid_t> process = fork_process([&] {
      if (!start->wait_for_others()) return 1;
      run_process(index);
      return end->wait_for_others() ? 0 : 1;
    });
    if (process.ok()) {
      processes.push_back(*process);
    } else {
      status = process.status();
      for (const pid_t started : processes) kill(started, SIGKILL);
    }
  }
  start->record_arrival();
  end->record_arrival();
  for (const pid_t process : processes) status.Update(wait_for_exit(process, on_poll));
  return status;
}

}  // namespace ldfs::bench
