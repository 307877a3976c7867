#pragma once

#include <functional>

#include "storage/log/log_format.h"
#include "storage/segments/segment_files.h"

namespace ldfs::storage {

// `is_intact` tells whether the entry's chunk matches its checksum.
using LogEntryVisitor = std::function<void(const LogEntry& entry, bool is_intact)>;

// Visits the entries that lie wholly in `window`, which was read at `position`, and skips all other
// bytes. Returns the offset in `window` from which an entry may continue past its end.
size_t parse_log_window(const Buffer& window, uint64_t log_secret, SegmentPosition position,
                        const LogEntryVisitor& visit_entry);

// Visits the entries of a segment from `start` on. Returns the end offset of the last one, or
// `start.offset` if there is none.
Task<StatusOr<uint64_t>> read_log_segment(SegmentFiles& files, uint64_t log_secret,
                                          SegmentPosition start, uint64_t file_bytes,
                                          LogEntryVisitor visit_entry);

}  // namespace ldfs::storage
