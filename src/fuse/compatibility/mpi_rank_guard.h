// Without the preload library, an MPI library's own MPI-IO rewrites the gaps between a rank's
// records and hides failed writes. See journal/mpi-ranks-without-preload.md.
#pragma once

#include <optional>
#include <string_view>
#include <tuple>

#include "fuse/compatibility/caller.h"

namespace ldfs {

// These two take the contents of /proc/TID/environ.
// Whether an MPI launcher has started the process, or one of its ancestors.
bool is_launched_as_rank(std::string_view environment);
bool allows_mpi_without_preload(std::string_view environment);

class MpiRankGuard {
 public:
  // `device` is the descriptor of /dev/fuse.
  MpiRankGuard(EventLoop& loop, int device, CallerReader& callers)
      : callers_(callers), thread_(loop, device) {}

  // Fails with EPERM if /proc shows that `thread_id` belongs to a rank of an MPI job whose MPI
  // library bypasses the preload library, unless it has the opt-out. Fails with EIO if /proc does
  // not hide the thread, but cannot be read within `timeout`. Such a read can wait for the servers,
  // behind another thread's page fault.
  Task<Status> check_writer(pid_t thread_id, Duration timeout);

 private:
  // Runs on `thread_`, because the executable can be on this mount.
  bool has_static_mpi_io(pid_t thread_id);

  CallerReader& callers_;
  // The device, inode, size and change time of the last examined executable, and its result.
  std::optional<std::tuple<dev_t, ino_t, off_t, time_t, long>> last_executable_;
  bool last_result_ = false;
  ClientThread thread_;
};

}  // namespace ldfs
