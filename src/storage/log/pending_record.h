#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/log/log_format.h"

namespace ldfs::storage {

// A record between append() and its commit. Its group and the log writer share it.
struct PendingRecord {
  Record record;
  RecordHeader header;
  Buffer packed_ranges;  // Empty after recovery.
  MeasuredTimes times;   // The same.
  // The durable parts of the body, sorted by offset. Each holds a write pin. Those of a
  // recovered record can overlap and have gaps.
  absl::InlinedVector<RecordChunk, 1> parts;
  uint64_t index_cost = 0;  // Its part of StoreContext::pending_index_cost.
  bool is_durable = false;
  // The group has dropped the record, so it takes no further parts.
  bool is_discarded = false;
};

}  // namespace ldfs::storage
