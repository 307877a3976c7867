#include "storage/inode_deleter.h"

#include "common/file_register.h"
#include "common/shadow_inode.h"

namespace ldfs::storage {
namespace {

constexpr size_t kPagesPerSlice = 512;

}  // namespace

void InodeDeleter::delete_inodes(const InodeSet& inodes) {
  const size_t old_count = queue_.size();
  const bool has_cells = !groups_.empty() && is_cell_group(groups_.rbegin()->first);
  for (const Interval<InodeId>& interval : inodes.intervals) {
    if (context_.deleted_inodes.contains(interval)) continue;
    queue_.push_back(interval);
    if (interval.begin <= kMaxFileInode) queue_.push_back(get_register_inodes(interval));
    if (has_cells && interval.begin < kEncodableInodeCount)
      queue_.push_back(get_shadow_inodes(interval));
  }
  if (queue_.size() == old_count) return;
  context_.deleted_inodes.insert_all(inodes);
  if (old_count == 0) run_slice();
}

Task<> InodeDeleter::wait_for_deletions() {
  const uint64_t requested_count = finished_count_ + queue_.size();
  while (finished_count_ < requested_count) co_await progress_.wait();
}

void InodeDeleter::run_slice() {
  for (size_t remaining_count = kPagesPerSlice; remaining_count > 0 && !queue_.empty();) {
    const auto group = groups_.lower_bound(next_group_);
    if (group != groups_.end()) {
      remaining_count -= group->second.get_index().delete_inodes(queue_.front(), remaining_count);
      if (remaining_count == 0) break;
    }
    --remaining_count;
    if (group != groups_.end() && std::next(group) != groups_.end()) {
      next_group_ = std::next(group)->first;
    } else {
      next_group_ = 0;
      queue_.pop_front();
      ++finished_count_;
    }
  }
  progress_.notify_all();
  if (is_active()) timer_.start(1us, [this] { run_slice(); });
}

}  // namespace ldfs::storage
