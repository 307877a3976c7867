// Splits a call into pieces, and runs them in a bounded window.
#pragma once

#include <absl/functional/any_invocable.h>

#include "common/status.h"
#include "protocol/layout.h"
#include "runtime/future.h"

namespace ldfs {

// The parts of a non-empty range that lie in one stripe each, in offset order.
class PieceList {
 public:
  PieceList(const FileLayout& layout, ByteRange range) : layout_(layout), range_(range) {}

  size_t size() const;
  ByteRange get_range(size_t index) const;
  GroupId get_group(size_t index) const { return locate_group(layout_, get_range(index).begin); }
  // Returns how many pieces may be in flight at once.
  size_t get_window_size(uint64_t window_bytes) const;

 private:
  FileLayout layout_;
  ByteRange range_;
};

inline constexpr size_t kMaxWindowSize = 256;

using IndexedOperation = absl::AnyInvocable<Task<Status>(size_t)>;

// Runs `operation` for the indexes in [0, count), `window_size` at a time. After an error it starts
// no more of them, waits for the running ones, and returns that error.
Task<Status> run_in_window(Clock& clock, size_t count, size_t window_size,
                           IndexedOperation operation);

}  // namespace ldfs
