#pragma once

#include "storage/store_context.h"

namespace ldfs::storage {

// One group's write ids of committed records; see Store::find_applied(). A snapshot stores only
// the insertions since the previous one, until rewriting the table is cheaper.
class AppliedTable {
 public:
  explicit AppliedTable(StoreContext& context) : context_(context) {}

  // Also drops the entries of the same session whose request number is below `low_water_mark`.
  void insert_write(const AppliedWrite& write, uint64_t low_water_mark);
  void raise_expired_version(Version version);
  // An entry's age counts from its insertion or its recovery.
  void expire_old_entries();
  // Applies low_space_applied_entry_lifetime. Clients cannot resend during an outage, so only the
  // time between the first and the last insertion of the newest epoch counts toward an entry's age.
  void expire_entries_early();
  // Makes the time until now not count toward early expiry.
  void restart_early_expiry() { epoch_start_time_ = context_.clock.now(); }
  void clear();

  std::optional<Version> find_version(const WriteId& write_id) const;
  Version get_expired_version() const { return expired_version_; }
  std::vector<AppliedWrite> list_writes() const;
  // The disk space that all copies of the entries take after a rewrite of the table.
  uint64_t get_snapshot_bytes() const;

  AppliedSnapshot take_snapshot();
  // Returns false if some entries are lost.
  Task<StatusOr<bool>> restore(AppliedSnapshot snapshot);
  void evacuate_segments(const SegmentSet& segments);

 private:
  struct Entry {
    Version version;
    TimePoint insertion_time;
  };
  // The stored form of an entry.
  struct Insertion {
    WriteId write_id;
    Version version;
    uint64_t low_water_mark = 0;
  };

  void apply_insertion(const Insertion& insertion);
  void enforce_entry_limit();
  void expire_entries(absl::FunctionRef<bool(const Entry&)> should_expire);
  // Makes the next snapshot store the whole table.
  void release_blobs();
  // Makes the next snapshot store all of `new_insertions_` in one blob after the first.
  void release_incremental_blobs();

  StoreContext& context_;
  absl::btree_map<WriteId, Entry> entries_;
  Version expired_version_;
  Epoch max_epoch_ = 0;
  // The time of the first insertion of `max_epoch_`, or of a later restart_early_expiry().
  TimePoint epoch_start_time_;
  TimePoint last_insertion_time_;
  std::vector<Blob> blobs_;
  // The insertions that the first of `blobs_` lacks; empty if there is no blob. The other blobs
  // hold the first `stored_insertion_count_` of them.
  std::vector<Insertion> new_insertions_;
  size_t stored_insertion_count_ = 0;
};

}  // namespace ldfs::storage
