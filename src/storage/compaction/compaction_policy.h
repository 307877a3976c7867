#pragma once

#include "storage/segments/segment_table.h"

namespace ldfs::storage {

// How much garbage makes a segment worth compacting. Each level includes the lower ones.
enum class CompactionLevel : uint8_t {
  kNone,       // Only damaged segments: ongoing overwrites may free the others without copying.
  kIdle,       // 40% of the written bytes.
  kLowSpace,   // 40% of the size, if the segment is sealed.
  kAfterDrop,  // 1/16 of the size. A dropped group leaves a little garbage in every segment.
  kCritical,   // More than the padding that compaction itself adds; 1/3 of an index segment.
};

// Returns the segments with the fewest live bytes, up to `max_live_bytes` in all but at least one.
// Their payload never exceeds `max_payload_bytes`.
SegmentSet select_victims(const SegmentTable& segments, uint64_t max_live_bytes,
                          CompactionLevel level, bool includes_index,
                          uint64_t max_payload_bytes = UINT64_MAX);

}  // namespace ldfs::storage
