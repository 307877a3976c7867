#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "storage/store_context.h"

namespace ldfs::storage {

// One group's write ids of committed records; see Store::find_applied(). Entries expire in version
// order and are stored in blocks of consecutive versions, so that neither an expiry nor a snapshot
// visits the entries that it does not change.
class AppliedTable {
 public:
  // About what an entry takes in memory, and in all copies on disk.
  static constexpr uint64_t kEntryMemoryBytes = 192;
  static constexpr uint64_t kEntryDiskBytes = 88;

  explicit AppliedTable(StoreContext& context) : context_(context) {}

  // Also drops the entries of the same session whose request number is below `low_water_mark`.
  void insert_write(const AppliedWrite& write, uint64_t low_water_mark);
  void raise_expired_version(Version version);
  // Expires the lowest versions, at most `max_count`, while they were inserted or recovered by
  // `max_time`. Returns their number.
  size_t expire_entries(TimePoint max_time, size_t max_count);
  // The `max_time` for low_space_applied_entry_lifetime. Clients cannot resend during an outage, so
  // only the time between the first and the last insertion of the newest epoch counts.
  TimePoint get_early_expiry_time() const;
  // Makes the time until now not count toward early expiry.
  void restart_early_expiry() { epoch_start_time_ = context_.clock.now(); }
  void clear();

  size_t size() const { return entries_.size(); }
  std::optional<Version> find_version(const WriteId& write_id) const;
  std::optional<uint64_t> find_next_number(const WriteId& write_id) const;
  Version get_expired_version() const { return expired_version_; }
  std::vector<AppliedWrite> list_writes() const;

  // Passes up to `max_count` full blocks to the blob store, and returns their number.
  size_t write_dirty_blocks(size_t max_count);
  AppliedSnapshot take_snapshot();
  // Returns false if some entries are lost.
  Task<StatusOr<bool>> restore(AppliedSnapshot snapshot);
  std::vector<Blob> list_blobs() const;
  void evacuate_segments(const SegmentSet& segments);

 private:
  struct Entry {
    WriteId write_id;
    uint64_t low_water_mark = 0;
    TimePoint insertion_time;
  };
  struct SessionWrite {
    uint64_t request_number = 0;
    Version version;
  };
  // The entries from its key up to that of the next block.
  struct Block {
    Blob blob;  // Empty while the block is dirty.
    // The blob keeps dropped entries, which recovery drops again, until this reaches 0.
    size_t remaining_drop_count = 0;
  };
  using EntryMap = absl::btree_map<Version, Entry>;
  using BlockMap = std::map<Version, Block>;

  void erase_entry(EntryMap::iterator position);
  Block& find_block(Version version) { return std::prev(blocks_.upper_bound(version))->second; }
  void mark_dirty(Block& block);
  // Writes up to `max_count` blocks, of at least `min_entry_count` entries each.
  size_t write_blocks(size_t max_count, size_t min_entry_count);

  StoreContext& context_;
  EntryMap entries_;
  // Each session's entries, sorted by request number.
  absl::flat_hash_map<SessionId, absl::InlinedVector<SessionWrite, 1>> sessions_;
  BlockMap blocks_{{Version{}, Block{}}};
  Version expired_version_;
  Epoch max_epoch_ = 0;
  // The time of the first insertion of `max_epoch_`, or of a later restart_early_expiry().
  TimePoint epoch_start_time_;
  TimePoint last_insertion_time_;
};

}  // namespace ldfs::storage
