#include "manager/journal/deletion_mover.h"

#include "namespace/deletion_record.h"

namespace ldfs {
namespace {

constexpr Duration kMoveInterval = 500ms;
constexpr uint32_t kPageSize = 4096;

}  // namespace

DeletionMover::DeletionMover(Clock& clock, NamespaceLeader& names, DeletionDistributor& deletions)
    : names_(names), deletions_(deletions), move_due_(clock) {
  task_.spawn(run());
}

void DeletionMover::schedule_move() {
  is_move_due_ = true;
  move_due_.notify_all();
}

Task<> DeletionMover::run() {
  while (true) {
    if (!is_move_due_) co_await move_due_.wait_for(kMoveInterval);
    is_move_due_ = false;
    co_await remove_delivered_records();
    if ((co_await move_records()).value_or(false)) is_move_due_ = true;
  }
}

Task<StatusOr<bool>> DeletionMover::move_records() {
  const auto records = co_await names_.execute(
      [this](NamespaceView& view) { return list_deletion_records(view, last_inode_, kPageSize); });
  LDFS_CO_RETURN_IF_ERROR(records.status());
  InodeSet inodes;
  for (const InodeId inode : *records) {
    if (!moved_inodes_.contains_value(inode)) inodes.insert({inode, inode + 1});
  }
  if (!inodes.empty()) {
    // Otherwise a recovery would lose a name that was moved from a deleted file to a new one.
    LDFS_CO_RETURN_IF_ERROR(co_await names_.flush_frames(FlushLevel::kReplicatedUnlessFull));
    LDFS_CO_RETURN_IF_ERROR(co_await deletions_.delete_inodes(inodes));
    moved_inodes_.insert_all(inodes);
  }
  last_inode_ = records->size() == kPageSize ? records->back() : 0;
  co_return last_inode_ != 0;
}

// Until the servers know of a deletion, only its record keeps a recovery from finding the file.
Task<> DeletionMover::remove_delivered_records() {
  if (moved_inodes_.empty()) co_return;
  const InodeSet delivered = deletions_.select_delivered(moved_inodes_);
  std::vector<InodeId> page;
  for (const auto& [begin, end] : delivered.intervals) {
    for (InodeId inode = begin; inode < end && page.size() < kPageSize; ++inode)
      page.push_back(inode);
  }
  if (page.empty()) co_return;
  const Status status = co_await names_.execute([&](NamespaceView& view) {
    for (const InodeId inode : page) remove_deletion_record(view, inode);
    return OkStatus();
  });
  if (!status.ok()) co_return;
  InodeSet removed = delivered;
  removed.erase({page.back() + 1, UINT64_MAX});
  moved_inodes_ = moved_inodes_.subtract(removed);
  is_move_due_ |= page.size() == kPageSize;
}

}  // namespace ldfs
