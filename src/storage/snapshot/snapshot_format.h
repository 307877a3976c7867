// The contents of the identity and snapshot files. See docs/internals/disk-format.md.
#pragma once

#include <string>
#include <vector>

#include "storage/index/index_page.h"
#include "storage/log/log_format.h"

namespace ldfs::storage {

// Version 2 adds list records and another encoding of pages. It can read all of version 1.
inline constexpr uint32_t kMinFormatVersion = 1;
inline constexpr uint32_t kFormatVersion = 5;

struct DiskIdentity {
  ClusterId cluster_id = 0;
  std::string server_name;
  DiskId disk_id = 0;
  uint64_t log_secret = 0;
};

// The descriptors of the consecutive pages from `first_key` on.
struct DirectoryBlock {
  IndexKey first_key;
  Blob blob;
};

struct IndexSnapshot {
  std::vector<DirectoryBlock> directory;
  IndexUpdates updates;

  bool is_valid() const;
};

struct AppliedSnapshot {
  Version expired_version;
  // Each holds insertions, to be replayed in order.
  std::vector<Blob> blobs;
};

struct PendingSnapshot {
  RecordHeader header;
  // The parts that precede StoreSnapshot::replay_position.
  std::vector<RecordChunk> parts;
};

struct GroupSnapshot {
  GroupId group = 0;
  VersionSet coverage;
  // The highest committed version of each epoch that is not closed.
  std::vector<Version> commit_versions;
  std::vector<PendingSnapshot> pending;
  IndexSnapshot index;
  AppliedSnapshot applied;
};

// A lower bound on a clock at the instant of the snapshot.
struct ClockReading {
  ClockId clock_id = 0;
  Duration time{};
};

struct PackedRecordTimes {
  GroupId group = 0;
  // Rows of (epoch, index, clock id, start time, receive time), with the times in microseconds.
  std::string rows;
};

// The state of a store at one instant.
struct StoreSnapshot {
  DiskIdentity identity;
  uint64_t generation = 0;
  Revision map_revision = 0;
  uint64_t next_segment_number = 0;
  SegmentPosition replay_position;
  // A record up to this sequence number that no GroupSnapshot lists as pending is not replayed.
  uint64_t last_sequence = 0;
  // Rows of (id, size, written bytes) for the referenced segments; see packed_rows.h.
  std::string packed_segments;
  std::array<SegmentId, 2> open_index_segments{};
  std::vector<GroupSnapshot> groups;
  bool has_dropped_group = false;  // As in StoreContext. Since version 3.
  // These two since version 5. The first clock is that of the snapshot's writer.
  std::vector<ClockReading> clocks;
  std::vector<PackedRecordTimes> record_times;

  bool is_valid() const;
};

}  // namespace ldfs::storage
