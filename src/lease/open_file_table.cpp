#include "lease/open_file_table.h"

#include "common/probe.h"

namespace ldfs {
namespace {

// A client whose open took longer looks its file up again.
constexpr Duration kDeletionRetention = 10s;

}  // namespace

bool OpenFileTable::add_holder(InodeId inode) {
  if (deleted_inodes_.contains(inode)) return false;
  OpenFile& file = open_files_[inode];
  ++file.holder_count;
  if (deletable_inodes_.erase(inode) != 0) file.is_unlinked = true;
  return true;
}

void OpenFileTable::remove_holder(InodeId inode) {
  OpenFile& file = open_files_.at(inode);
  if (--file.holder_count > 0) return;
  if (file.is_unlinked) {
    hit_probe<"lease.unlinked_file_released">();
    deletable_inodes_.insert(inode);
  }
  open_files_.erase(inode);
}

void OpenFileTable::mark_unlinked(InodeId inode) {
  if (const auto found = open_files_.find(inode); found != open_files_.end()) {
    found->second.is_unlinked = true;
  } else if (!deleted_inodes_.contains(inode)) {
    deletable_inodes_.insert(inode);
  }
}

std::vector<InodeId> OpenFileTable::start_deletion(size_t max_count) {
  std::vector<InodeId> inodes;
  while (inodes.size() < max_count && has_deletable_files()) {
    inodes.push_back(deletable_inodes_.extract(deletable_inodes_.begin()).value());
  }
  deleted_inodes_.insert(inodes.begin(), inodes.end());
  return inodes;
}

void OpenFileTable::finish_deletion(std::vector<InodeId> inodes, TimePoint now) {
  deletions_.push_back({now, std::move(inodes)});
  while (now - deletions_.front().finish_time > kDeletionRetention) {
    for (const InodeId inode : deletions_.front().inodes) deleted_inodes_.erase(inode);
    history_start_ = deletions_.front().finish_time;
    deletions_.pop_front();
  }
}

}  // namespace ldfs
