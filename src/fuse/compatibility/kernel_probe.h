// Finds out how the running kernel treats a FUSE mount. Vendor kernels backport such changes, and
// builds of one release differ, so the release string shows nothing. See journal/kernel-probes.md.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>

#include "fuse/compatibility/own_calls.h"

namespace ldfs {

// Until a probe has finished, its fields have the value that gives no wrong result on any kernel.
struct KernelFeatures {
  // The kernel discards the attributes of a reply whose request precedes an invalidation.
  bool can_discard_replies = false;
  // sendfile and splice read through the page cache, despite FOPEN_DIRECT_IO.
  bool does_splice_use_page_cache = true;
  // io_uring is available, and does not advance a call's offset; without and with O_DIRECT.
  bool has_ring_offset_fault = true;
  bool has_direct_ring_offset_fault = true;
};

// Each probe runs once, during a caller's request: otherwise it could make an unmount fail with
// EBUSY. Callers wait for it until OwnCalls::kTimeout after its start.
class KernelProbe {
 public:
  // `device` is the descriptor of /dev/fuse.
  KernelProbe(Clock& clock, OwnCalls& own_calls, int device, std::string mount_point);

  const KernelFeatures& get_features() const { return features_; }

  // Sets `can_discard_replies`. It takes no lock, so any request may wait for it. Each must,
  // because another reply about the root directory would disturb it.
  Task<> probe_replies();
  bool has_probed_replies() const { return reply_probe_.is_finished; }
  // Returns the reply to the GETATTR request of that probe.
  struct stat answer_reply_probe();
  // Sets the other fields. It needs the lock of the root directory, which no READ or WRITE holds.
  Task<> probe_reads();
  bool has_probed_reads() const { return read_probe_.is_finished; }
  // Returns the contents of OwnCalls::kProbeInode, which show the kind of the READ request.
  static char get_probe_byte(bool is_page_read) { return is_page_read ? 'p' : 'd'; }

 private:
  struct Progress {
    std::optional<TimePoint> deadline;  // Set at the start.
    bool is_finished = false;
  };

  Task<> run_once(Progress& progress, Task<> (KernelProbe::*probe)());
  Task<> run_reply_probe();
  Task<> run_read_probe();

  Clock& clock_;
  OwnCalls& own_calls_;
  int device_;
  std::string mount_point_;
  KernelFeatures features_;
  Progress reply_probe_;
  Progress read_probe_;
  bool is_reply_probe_answered_ = false;
  Condition probe_finished_;
  TaskGroup tasks_;
};

}  // namespace ldfs
