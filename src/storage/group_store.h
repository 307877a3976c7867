#pragma once

#include <map>

#include "storage/applied/applied_table.h"
#include "storage/index/extent_index.h"
#include "storage/log/pending_record.h"
#include "storage/store.h"

namespace ldfs::storage {

// What a store holds for one group. Methods that Store also has follow its contract.
class GroupStore {
 public:
  explicit GroupStore(StoreContext& context);

  ExtentIndex& get_index() { return index_; }
  const ExtentIndex& get_index() const { return index_; }
  AppliedTable& get_applied() { return applied_; }
  const AppliedTable& get_applied() const { return applied_; }

  void add_pending(std::shared_ptr<PendingRecord> pending);
  PendingRecord* find_pending(Version version) const;
  std::vector<PendingRecord*> list_pending() const;
  void discard_pending(Version version);

  void commit(Version version);
  void observe_commits(std::weak_ptr<CommitObserver> observer);
  uint64_t get_commit_index(Epoch epoch) const;
  void close_epoch(Epoch epoch, std::optional<uint64_t> end_index);

  const VersionSet& get_coverage() const { return coverage_; }
  void add_coverage(const Interval<Version>& versions);
  uint64_t get_loss_count() const { return drop_count_ + metadata_loss_count_; }
  uint64_t get_drop_count() const { return drop_count_; }
  void drop_committed_state();
  bool empty() const { return index_.empty() && coverage_.empty() && pending_.empty(); }

  // Passes the changed metadata to the blob store.
  GroupSnapshot take_snapshot(GroupId group);
  // Reads all copies of the directory and applied blocks. Has the next snapshot rewrite the damaged
  // ones, and returns their size.
  Task<StatusOr<uint64_t>> verify_blocks();
  // Restores everything except the pending records.
  Task<Status> restore(GroupSnapshot snapshot);

 private:
  using PendingMap = absl::btree_map<Version, std::shared_ptr<PendingRecord>>;

  void commit_pending(Version last_version);
  void insert_extents(const PendingRecord& pending);
  void notify_observers(const Extent& extent);
  PendingMap::iterator erase_pending(PendingMap::iterator position);
  void handle_metadata_loss(Version max_version);

  StoreContext& context_;
  PendingMap pending_;
  absl::btree_map<Epoch, uint64_t> commit_indexes_;
  std::vector<std::weak_ptr<CommitObserver>> observers_;
  VersionSet coverage_;
  uint64_t drop_count_ = 0;
  uint64_t metadata_loss_count_ = 0;
  AppliedTable applied_;
  ExtentIndex index_;
};

// Entries are never removed, so references and iterators stay valid across suspensions.
using GroupMap = std::map<GroupId, GroupStore>;

}  // namespace ldfs::storage
