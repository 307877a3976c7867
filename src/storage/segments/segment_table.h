#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "storage/segments/segment_files.h"
#include "storage/space_limits.h"

namespace ldfs::storage {

using SegmentSet = absl::btree_set<SegmentId>;

struct Segment {
  uint64_t size = 0;
  // The end of the part that has been assigned to writes.
  uint64_t written_bytes = 0;
  // The bytes that index entries and blobs reference.
  uint64_t live_bytes = 0;
  // References that compaction cannot relocate: writes in progress and pending records.
  uint32_t write_pin_count = 0;
  uint32_t read_pin_count = 0;
  // A sealed segment gets no further writes.
  bool is_sealed = false;
  // The file is missing or short; compaction salvages what is left.
  bool is_damaged = false;
  // False while all of its garbage is known to be padding or unwritten.
  bool has_released_bytes = false;

  uint64_t get_remaining_bytes() const { return is_sealed ? 0 : size - written_bytes; }
  // An unreferenced segment never gains a reference.
  // The garbage for which an install() or a dropped group has the segment compacted.
  uint64_t get_min_reclaimable_bytes() const { return size / 16; }
  bool is_unreferenced() const {
    return is_sealed && live_bytes == 0 && write_pin_count == 0 && read_pin_count == 0;
  }
};

// The reference counts of segments, and the space accounting that follows from them.
class SegmentTable {
 public:
  // `capacity_bytes` is as in StoreOptions. `on_change` runs from the event loop.
  SegmentTable(Clock& clock, SegmentFiles& files, const SpaceLimits& limits,
               uint64_t capacity_bytes, Callback on_change);

  const absl::btree_map<SegmentId, Segment>& get_segments() const { return segments_; }
  const Segment& get_segment(SegmentId id) const { return segments_.at(id); }
  bool contains(SegmentId id) const { return segments_.contains(id); }
  bool is_writable(SegmentId id) const { return contains(id) && !get_segment(id).is_sealed; }
  bool is_referenced(SegmentId id) const {
    return contains(id) && !get_segment(id).is_unreferenced();
  }

  // Succeeds even past the capacity: metadata and compaction must not wait for the space that only
  // they can free.
  SegmentId allocate_segment(SegmentKind kind,
                             RetainedSpares spares = RetainedSpares::kForIndexAndCompaction);
  // Adds or replaces a sealed segment during recovery.
  void restore_segment(SegmentId id, uint64_t size, uint64_t written_bytes, bool is_damaged);
  // Assigns the next `size` bytes, a multiple of kBlockSize, to a write. Seals a full segment.
  void advance_segment(SegmentId id, uint64_t size);
  void seal_segment(SegmentId id);
  void mark_damaged(SegmentId id);
  // For recovery. Returns false if the segment is unknown, open, full or damaged, or if it is
  // larger than the present capacity allows.
  bool try_unseal_segment(SegmentId id);

  // These do nothing if `id` is not in the table, as for a Chunk without stored bytes.
  void add_live_bytes(SegmentId id, uint64_t size);
  void remove_live_bytes(SegmentId id, uint64_t size);
  void add_write_pin(SegmentId id);
  void remove_write_pin(SegmentId id);
  void add_read_pin(SegmentId id);
  void remove_read_pin(SegmentId id);
  // Whether one of the above got an unknown id other than 0, which only inconsistent metadata
  // causes.
  bool has_dangling_reference() const { return has_dangling_reference_; }

  // Recycles an unreferenced segment, once a snapshot that omits it is durable.
  void free_segment(SegmentId id);
  bool has_unreferenced_segments() const { return totals_.unreferenced_count > 0; }
  // What the next snapshot frees.
  uint64_t get_unreferenced_bytes() const { return totals_.unreferenced_bytes; }
  // Increases whenever a segment may have become a better candidate for compaction.
  uint64_t get_change_count() const { return change_count_; }
  // Schedules `on_change`.
  void report_change() { report_change_.schedule(); }

  uint64_t get_file_bytes() const { return totals_.file_bytes + files_.get_free_file_bytes(); }
  // The capacity, lowered to what the file system and the disk's other stores leave.
  uint64_t get_usable_bytes() const;
  // The usable bytes outside all segments, the reserves included.
  uint64_t get_unallocated_bytes() const {
    return subtract_saturating(get_usable_bytes(), totals_.file_bytes);
  }
  uint64_t get_used_bytes() const { return totals_.used_bytes; }
  uint64_t get_reclaimable_bytes() const { return totals_.reclaimable_bytes; }
  // What the log can still take, its reserve included.
  uint64_t get_writable_bytes() const;
  // What the log can still take, its reserve excluded.
  uint64_t get_available_bytes() const;
  uint64_t get_system_bytes() const;  // As in StoreSpace.
  // Like get_writable_bytes(), but charges the garbage of index segments to the internal reserve.
  // That garbage would otherwise displace the log's reserve until it is compacted. It also
  // counts what the disk's other stores do not need for their internal reserves.
  uint64_t get_max_writable_bytes() const;
  // A segment that no record waits for stays within get_writable_bytes().
  bool can_allocate_log_segment(bool has_waiting_record) const;
  // Whether the disk's other stores are short of the space that this one could return.
  bool is_shared_space_low() const;
  // Tells the disk's other stores what this one occupies.
  void publish_space(bool is_reclaiming) const;

 private:
  struct Totals {
    uint64_t file_bytes = 0;
    uint64_t unwritten_log_bytes = 0;
    uint64_t index_garbage_bytes = 0;  // In sealed segments.
    uint64_t used_bytes = 0;
    uint64_t reclaimable_bytes = 0;  // In segments of payload.
    uint64_t unreferenced_count = 0;
    uint64_t unreferenced_bytes = 0;
  };

  template <typename Modifier>
  void modify_segment(SegmentId id, Modifier modify);
  template <typename Operation>
  void update_totals(SegmentId id, const Segment& segment, Operation operation);
  // What the log can take while it leaves `reserve_bytes` unallocated, if each new segment takes
  // `segment_cost` of this store's share.
  uint64_t get_log_space(uint64_t reserve_bytes, uint64_t segment_cost) const;

  SegmentFiles& files_;
  SpaceLimits limits_;
  uint64_t capacity_bytes_;
  absl::btree_map<SegmentId, Segment> segments_;
  Totals totals_;
  uint64_t change_count_ = 0;
  bool has_dangling_reference_ = false;
  DeferredCall report_change_;
};

}  // namespace ldfs::storage
