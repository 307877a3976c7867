#pragma once

#include <map>

#include "fuse/client_thread.h"
#include "fuse/open_file.h"

namespace ldfs {

// Does the job of preload/fortran_guard.h for a statically linked program under `ldfs run`, which
// does not load the preload library.
class StaticFortranGuard {
 public:
  StaticFortranGuard(EventLoop& loop, int device) : thread_(loop, device) {}

  // For a file that is opened for execution. In an outage it could no longer be read.
  Task<> examine_program(std::shared_ptr<OpenFile> file);

  // For a call on an open file by `thread_id` that has failed with `status`, before its reply.
  // Sends SIGBUS if the thread belongs to such a program.
  Task<> handle_failure(pid_t thread_id, Status status);
  // The same for a query of a path, whose failure INQUIRE would report as an absent file.
  Task<> handle_query_failure(pid_t thread_id, Status status);

 private:
  // The inode and the size of the code, which tells it from another file system's inode.
  using ProgramKey = std::pair<InodeId, uint64_t>;
  struct ExaminedProgram {
    bool is_fortran = false;
    std::vector<std::weak_ptr<OpenFile>> files;  // One for each execution.
  };

  Task<bool> is_static_fortran_program(pid_t thread_id);
  // These run on `thread_`, because they can wait for this mount.
  static ProgramKey read_program_key(pid_t thread_id);
  bool may_contain_fortran(pid_t thread_id);

  std::map<ProgramKey, ExaminedProgram> programs_;  // The static ones that run from this mount.

  // The device and inode of the last program, since all ranks of a job fail together.
  std::pair<dev_t, ino_t> last_program_;
  bool is_last_program_fortran_ = false;
  ClientThread thread_;
};

}  // namespace ldfs
