#include "server/usage/quota_guard.h"

#include <algorithm>

#include "common/system_inode.h"

namespace ldfs {
namespace {

constexpr size_t kMaxRefusedFileCount = 256;

}  // namespace

std::vector<InodeId> QuotaGuard::replace_list(BlockedWriters blocked) {
  blocked_ = std::move(blocked);
  const absl::btree_set<InodeId> files = std::exchange(refused_files_, {});
  return {files.begin(), files.end()};
}

bool QuotaGuard::admit_listed_write(const Capability& capability) {
  if (!is_blocked(capability)) return true;
  if (refused_files_.size() < kMaxRefusedFileCount) refused_files_.insert(capability.layout.inode);
  return false;
}

bool QuotaGuard::is_blocked(const Capability& capability) const {
  const InodeId inode = capability.layout.inode;
  // The data of the root's inode is the ExpiryMarker.
  if (is_system_inode(inode) || inode == kRootInode ||
      std::ranges::binary_search(blocked_.exempt_files, inode)) {
    return false;
  }
  const auto is_full = [this](InodeId directory) {
    return std::ranges::binary_search(blocked_.directories, directory);
  };
  return std::ranges::binary_search(blocked_.uids, capability.owner.uid) ||
         std::ranges::binary_search(blocked_.blocked_files, inode) ||
         std::ranges::any_of(capability.quota_directories, is_full);
}

}  // namespace ldfs
