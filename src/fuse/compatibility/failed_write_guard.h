#pragma once

#include <optional>

#include "common/status.h"
#include "common/types.h"
#include "fuse/compatibility/caller.h"

namespace ldfs {

// Whether the thread's program has a shared Fortran runtime for which the preload library has no
// guard, and may use it to write `inode`. Also true if the program cannot be examined.
Task<bool> may_ignore_failed_write(CallerReader& callers, pid_t thread_id, InodeId inode);

// After a failed write, lets an open file description make only its repetition. gfortran ignores
// such a failure, and then writes its buffer over other records.
class FailedWriteGuard {
 public:
  // Fails with EIO unless `range` may be changed now.
  Status check_range(ByteRange range) const {
    if (!missing_offset_ || (range.begin >= run_.begin && range.end <= run_.end)) return OkStatus();
    return make_error(
        EIO,
        "a change of bytes {} to {} before the repetition of the failed write of bytes {} to {}",
        range.begin, range.end, *missing_offset_, run_.end);
  }

  void record_success(ByteRange range) {
    if (!missing_offset_) {
      run_ = {range.begin == run_.end ? run_.begin : range.begin, range.end};
    } else if (range.begin <= *missing_offset_ && range.end > *missing_offset_) {
      missing_offset_ = range.end < run_.end ? std::optional(range.end) : std::nullopt;
    }
  }

  void record_failure(ByteRange range) {
    if (missing_offset_) return;
    record_success(range);
    missing_offset_ = range.begin;
  }

 private:
  // The last sequential writes, including the failed one. The kernel splits a long call into such
  // a run, and the repetition starts with the call.
  ByteRange run_;
  std::optional<uint64_t> missing_offset_;  // The first failed byte that has not been rewritten.
};

}  // namespace ldfs
