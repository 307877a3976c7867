#pragma once

#include "common/types.h"

namespace ldfs {

// Recognizes the writes that continue a sequentially written file: those that start at offset 0, at
// the last size that this client saw, or at the end of the previous such write. The records of a
// checkpoint start elsewhere, except on rank 0.
class LogTail {
 public:
  void record_size(uint64_t size) { known_size_ = size; }

  // Returns whether the write continues the file.
  bool record_write(ByteRange range) {
    if (range.begin != 0 && range.begin != known_size_ && range.begin != last_write_.end &&
        range.begin != last_write_.begin) {
      return false;
    }
    last_write_ = range;
    return true;
  }

 private:
  uint64_t known_size_ = 0;
  ByteRange last_write_;  // A writer may repeat it after a failure.
};

}  // namespace ldfs
