#pragma once

#include "storage/store_context.h"

namespace ldfs::storage {

// Writes the payload of committed extents to data segments of its own.
class ExtentWriter {
 public:
  explicit ExtentWriter(StoreContext& context)
      : segments_(context.segments),
        writer_(context.clock, context.files, context.segments, SegmentKind::kData) {}

  // Appends to `entries` those that describe `extent`, which is kData or kDamaged. They may enter
  // an index after flush(), and must then be passed to unpin_entries().
  void append_extent(const Extent& extent, std::vector<IndexEntry>& entries) {
    if (extent.kind == ExtentKind::kDamaged) {
      entries.push_back(make_damaged_entry(extent));
      return;
    }
    uint64_t offset = extent.range.begin;
    for (const Chunk& chunk : writer_.append(extent.payload.data)) {
      entries.push_back({extent.inode, {offset, offset + chunk.size}, extent.version, chunk});
      offset += chunk.size;
    }
  }

  Task<Status> flush() { return writer_.flush(); }

  void unpin_entries(std::span<const IndexEntry> entries) {
    for (const IndexEntry& entry : entries) segments_.remove_write_pin(entry.chunk.segment);
  }

 private:
  SegmentTable& segments_;
  ChunkWriter writer_;
};

}  // namespace ldfs::storage
