#pragma once

#include "storage/store_context.h"

namespace ldfs::storage {

// One group's write ids of committed records; see Store::find_applied(). A checkpoint stores only
// the insertions since the previous one, until rewriting the table is cheaper.
class AppliedTable {
 public:
  explicit AppliedTable(StoreContext& context) : context_(context) {}

  // Also drops the entries of the same session whose request number is below `low_water_mark`.
  void insert_write(const AppliedWrite& write, uint64_t low_water_mark);
  void raise_expired_version(Version version);
  // An entry's age counts from its insertion or its recovery.
  void expire_old_entries();
  void clear();

  std::optional<Version> find_version(const WriteId& write_id) const;
  Version get_expired_version() const { return expired_version_; }
  std::vector<AppliedWrite> list_writes() const;

  AppliedSnapshot take_snapshot();
  // Returns false if some entries are lost.
  Task<StatusOr<bool>> restore(AppliedSnapshot snapshot);
  void evacuate_segments(const SegmentSet& segments);

 private:
  struct Entry {
    Version version;
    TimePoint insertion_time;
  };
  struct Insertion {
    AppliedWrite write;
    uint64_t low_water_mark = 0;
  };

  void apply_insertion(const Insertion& insertion);
  void enforce_entry_limit();
  void expire_entries(absl::FunctionRef<bool(const Entry&)> should_expire);
  // Makes the next checkpoint store the whole table.
  void release_blobs();

  StoreContext& context_;
  absl::btree_map<WriteId, Entry> entries_;
  Version expired_version_;
  std::vector<Blob> blobs_;
  // The insertions that `blobs_` lacks, unless that is empty.
  std::vector<Insertion> new_insertions_;
};

}  // namespace ldfs::storage
