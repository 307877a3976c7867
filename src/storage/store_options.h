#pragma once

#include <string>

#include "common/record_times.h"
#include "common/types.h"
#include "storage/space_share.h"

namespace ldfs {

struct StoreOptions {
  ClusterId cluster_id = 0;
  std::string server_name;
  ClockId clock_id = 0;  // Of the runtime's clock.
  // The limit on the size of the data directory. 0 means what the file system can hold.
  uint64_t capacity_bytes = 0;
  // The limit on the memory of indexes, applied tables and caches.
  uint64_t memory_budget_bytes = 512 * kMiB;
  // Stores that share a disk also share `capacity_bytes`.
  SpaceShare space_share;
  // The limit on the segment files that stay open.
  uint32_t max_open_files = 512;

  // The remaining options exist so that tests can reach rare states with little data.

  // The size of a segment file: a multiple of 4 KiB, at least 16 KiB. 0 derives it from the
  // capacity. About 12 segments are reserved or partly filled, so the capacity should be many more.
  uint64_t segment_bytes = 0;
  // The size at which a batch of records is written without waiting for more.
  uint64_t max_batch_bytes = 2 * kMiB;
  // The number of extents at which an index page is split; at least 4.
  uint32_t max_page_extents = 1024;
  // The limit on the entries that a snapshot holds instead of their pages. 0 derives it from the
  // size of a segment.
  uint32_t max_index_additions = 0;
  // The amount of log after which a snapshot starts. It bounds what recovery reads.
  uint64_t snapshot_interval_bytes = 256 * kMiB;
  // The longest time between a mutation and the start of the snapshot that makes it durable.
  Duration snapshot_interval = 1s;
  // The limits of one group's applied table.
  uint32_t max_applied_entries = 100'000;
  Duration applied_entry_lifetime = 1h;
  // The lifetime while the tables take a large part of a nearly full disk. It exceeds the client's
  // keepalive_timeout, after which an unanswered write is resent.
  Duration low_space_applied_entry_lifetime = 15s;
};

}  // namespace ldfs
