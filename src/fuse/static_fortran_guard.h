#pragma once

#include "fuse/client_thread.h"

namespace ldfs {

// Does the job of preload/fortran_guard.h for a statically linked program under `ldfs run`, which
// does not load the preload library.
class StaticFortranGuard {
 public:
  StaticFortranGuard(EventLoop& loop, int device) : thread_(loop, device) {}

  // For a call on an open file by `thread_id` that has failed with `status`, before its reply.
  // Sends SIGBUS if the thread belongs to such a program.
  Task<> handle_failure(pid_t thread_id, Status status);
  // The same for a query of a path, whose failure INQUIRE would report as an absent file.
  Task<> handle_query_failure(pid_t thread_id, Status status);

 private:
  // Runs on `thread_`, because the program may be on this mount.
  bool is_static_fortran_program(pid_t thread_id);

  // The device and inode of the last program, since all ranks of a job fail together.
  std::pair<dev_t, ino_t> last_program_;
  bool is_last_program_fortran_ = false;
  ClientThread thread_;
};

}  // namespace ldfs
