#pragma once

#include "storage/index/page_cache.h"
#include "storage/record_time_table.h"
#include "storage/segments/blob_store.h"
#include "storage/segments/checked_disk.h"
#include "storage/segments/chunk_cache.h"
#include "storage/snapshot/snapshot_format.h"
#include "storage/snapshot/snapshot_schedule.h"

namespace ldfs::storage {

// The components that all groups of a store share.
struct StoreContext {
  struct Handlers {
    Callback on_failure;
    Callback on_space_change;
  };

  StoreContext(Clock& event_clock, Disk& raw_disk, StoreOptions store_options,
               const SpaceLimits& space_limits, const StoreSnapshot& snapshot, Handlers handlers)
      : clock(event_clock),
        options(std::move(store_options)),
        limits(space_limits),
        identity(snapshot.identity),
        is_read_ahead_enabled(!raw_disk.is_in_memory()),
        map_revision(snapshot.map_revision),
        has_dropped_group(snapshot.has_dropped_group),
        record_times(clock, options.clock_id, limits.max_record_times, snapshot),
        health(clock, std::move(handlers.on_failure)),
        disk(clock, raw_disk, health),
        schedule(clock, options.snapshot_interval, snapshot.generation),
        files(clock, disk, health, options, limits.segment_bytes),
        segments(clock, files, limits, options.capacity_bytes, std::move(handlers.on_space_change)),
        reader(clock, files, segments),
        blobs(clock, files, segments, reader),
        chunk_cache(clock, reader, options.memory_budget_bytes / 8),
        // The rest is for page descriptors, applied tables and allocator overhead.
        page_cache(clock, schedule, blobs, options.memory_budget_bytes / 2) {}

  Clock& clock;
  const StoreOptions options;
  const SpaceLimits limits;
  const DiskIdentity identity;
  // From memory it hides no latency, and its bytes leave the CPU's cache before they are sent.
  const bool is_read_ahead_enabled;
  Revision map_revision;
  // Lowers the threshold of idle compaction until the space of a dropped group is free.
  bool has_dropped_group;
  InodeSet deleted_inodes;
  // Sums over all groups.
  size_t pending_record_count = 0;
  // The get_index_cost() of the pending records, and of the others since the last snapshot.
  uint64_t pending_index_cost = 0;
  uint64_t committed_index_cost = 0;
  uint64_t committed_range_count = 0;
  size_t applied_entry_count = 0;
  size_t buffered_page_count = 0;
  size_t buffered_entry_count = 0;
  size_t index_addition_count = 0;

  RecordTimeTable record_times;
  DiskHealth health;
  CheckedDisk disk;
  SnapshotSchedule schedule;
  SegmentFiles files;
  SegmentTable segments;
  ChunkReader reader;
  BlobStore blobs;
  ChunkCache chunk_cache;
  PageCache page_cache;
};

}  // namespace ldfs::storage
