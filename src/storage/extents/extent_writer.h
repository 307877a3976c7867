#pragma once

#include "storage/store_context.h"

namespace ldfs::storage {

// Writes the payload of committed extents to data segments of its own. Small extents share chunks,
// which keeps their index entries short and lets a read verify them together.
class ExtentWriter {
 public:
  explicit ExtentWriter(StoreContext& context,
                        RetainedSpares spares = RetainedSpares::kForIndexAndCompaction)
      : segments_(context.segments),
        writer_(context.clock, context.files, context.segments, SegmentKind::kData, spares) {}

  // Returns the entries that describe `extents`, which are kData or kDamaged, in the same order.
  // They may enter an index after flush(), and must then be passed to unpin_entries().
  std::vector<IndexEntry> append_extents(std::span<const Extent> extents);
  Task<Status> flush() { return writer_.flush(); }
  void unpin_entries(std::span<const IndexEntry> entries);

 private:
  // Stores the payloads of `extents` back to back.
  void append_run(std::span<const Extent> extents, uint64_t size, std::vector<IndexEntry>& entries);

  SegmentTable& segments_;
  ChunkWriter writer_;
};

}  // namespace ldfs::storage
