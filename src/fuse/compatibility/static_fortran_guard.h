#pragma once

#include <map>
#include <tuple>

#include "fuse/client_thread.h"
#include "fuse/open_file.h"

namespace ldfs {

// Each hides all errors that the previous one hides.
enum class FortranRuntime : char { kNone, kGfortran, kFlang };

// Does the job of preload/guards/fortran_guard.h for a statically linked program under `ldfs run`,
// which does not load the preload library.
class StaticFortranGuard {
 public:
  StaticFortranGuard(EventLoop& loop, int device) : thread_(loop, device) {}

  // For a file that is opened for execution. In an outage it could no longer be read.
  Task<> examine_program(std::shared_ptr<OpenFile> file);
  // A running static program has its result in an extended attribute, which any mount can read
  // without the cluster. The other attribute is preload::kRefusalAttribute.
  std::optional<char> find_attribute(InodeId inode, std::string_view name) const;

  // For a call on an open file by `thread_id` that has failed with `status`, before its reply.
  // Sends SIGBUS if the thread belongs to such a program.
  Task<> handle_failure(pid_t thread_id, Status status);
  // The same for a call on a path; see preload/lookup_interposers.cpp.
  Task<> handle_query_failure(pid_t thread_id, Status status);

 private:
  struct ExaminedProgram {
    FortranRuntime runtime = FortranRuntime::kNone;
    uint64_t code_size = 0;                      // Another node can overwrite a running program.
    std::vector<std::weak_ptr<OpenFile>> files;  // One for each execution.
  };

  // Runs on `thread_`, because it can wait for this mount.
  FortranRuntime find_static_runtime(pid_t thread_id);

  std::map<InodeId, ExaminedProgram> programs_;  // The static ones that run from this mount.
  bool is_credential_refused_ = false;           // The cause of the latest EACCES.

  // The device, inode, size and ctime of the last program, since all ranks of a job fail together.
  std::tuple<dev_t, ino_t, off_t, time_t, long> last_program_;
  FortranRuntime last_runtime_ = FortranRuntime::kNone;
  ClientThread thread_;
};

}  // namespace ldfs
