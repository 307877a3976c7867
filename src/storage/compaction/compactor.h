#pragma once

#include "storage/compaction/compaction_policy.h"
#include "storage/compaction/relocator.h"
#include "storage/group_store.h"

namespace ldfs::storage {

// Frees segments that are partly garbage by copying their live bytes, which it finds through the
// indexes, so it depends on no header in the segments.
class Compactor {
 public:
  Compactor(StoreContext& context, GroupMap& groups);

  // Starts a round if one may be worthwhile now.
  void check_segments();
  void request_selection() { check_requested_.notify_all(); }
  // Has a segment whose file is missing or short evacuated, whatever the available space.
  void salvage_segment(SegmentId id);
  // Notes that the store's user added data, which postpones idle compaction.
  void note_write();
  // Has garbage reclaimed now, also under load, since an install() lacks space.
  void request_space();
  bool is_idle() const;
  // Whether a round is in progress, or may be about to start.
  bool is_active() const {
    return !context_.files.is_blocked() && (is_compacting_ || needs_selection());
  }

 private:
  CompactionLevel get_level() const;
  uint64_t get_payload_limit() const;
  bool is_index_paused() const;
  bool needs_selection() const;
  SegmentSet select_next_victims(CompactionLevel level);
  Task<> run_rounds();
  Task<Status> evacuate_segments(SegmentSet victims);
  Task<Status> evacuate_index(ExtentIndex& index, const SegmentSet& victims);
  // Stops once the batch is full, and returns the key at which to continue.
  IndexKey evacuate_page(ExtentIndex& index, const PagePointer& page, const KeyRange& keys,
                         const SegmentSet& victims);
  void mark_moved_pages_dirty();

  StoreContext& context_;
  GroupMap& groups_;
  Relocator relocator_;
  // Loaded pages whose blobs are in a victim.
  std::vector<std::pair<ExtentIndex*, PagePointer>> moved_pages_;
  TimePoint last_write_time_;
  bool is_compacting_ = false;
  bool is_space_requested_ = false;
  // The conditions under which the last selection found no victim.
  uint64_t selection_change_count_ = 0;
  uint64_t selection_payload_limit_ = 0;
  CompactionLevel selection_level_ = CompactionLevel::kNone;
  bool was_index_paused_ = false;
  // Evacuating index segments creates index garbage. So that this cannot go on forever, after a
  // round that gained no segment they are victims only from this snapshot on, which another cause
  // must start.
  uint64_t min_index_generation_ = 0;
  // The rounds that ignored that pause, since the last such snapshot or round with other segments.
  size_t index_retry_count_ = 0;
  Condition check_requested_{context_.clock};
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
