#include "namespace/inode_allocator.h"

#include "namespace/etcd_format.h"
#include "protocol/namespace_messages.h"

namespace ldfs {
namespace {

constexpr uint64_t kInodesPerBlock = 65536;
constexpr int kMaxSkippedRanges = 64;

StatusOr<InodeId> advance_counter(StoreView& view, uint64_t inode_count) {
  const auto counter = read_stored_value<InodeId>(view, std::string(kInodeCounterKey));
  LDFS_RETURN_IF_ERROR(counter.status());
  const InodeId first = std::max(counter->value, kRootInode + 1);
  view.put_key(std::string(kInodeCounterKey), encode_stored_value(first + inode_count));
  return first;
}

StatusOr<InodeId> discard_inodes(StoreView& view, uint64_t inode_count) {
  for (uint32_t index = 0; index < kInodeBlockCount; ++index) {
    view.remove_key(make_inode_block_key(index));
  }
  return advance_counter(view, inode_count);
}

}  // namespace

StatusOr<InodeId> allocate_inode(StoreView& view) {
  const std::string key = make_inode_block_key(0);
  const auto stored_block = read_stored_value<StoredInodeRange>(view, key);
  LDFS_RETURN_IF_ERROR(stored_block.status());
  StoredInodeRange block = stored_block->value;
  if (block.begin == block.end) {
    const StatusOr<InodeId> first = advance_counter(view, kInodesPerBlock);
    LDFS_RETURN_IF_ERROR(first.status());
    block = {*first, *first + kInodesPerBlock};
  }
  const InodeId inode = block.begin++;
  view.put_key(key, encode_stored_value(block));
  return inode;
}

StatusOr<InodeId> discard_inode_blocks(StoreView& view) { return discard_inodes(view, 1); }

Status skip_inodes(StoreView& view, uint64_t inode_count) {
  const std::string key(kSkippedInodesKey);
  auto stored_ranges = read_stored_value<std::vector<StoredInodeRange>>(view, key);
  // A cache miss does not end the loop, so that one transaction reads all keys.
  Status status = stored_ranges.status();
  status.Update(view.read_key(std::string(kInodeCounterKey)).status());
  std::vector<StoredInodeRange> ranges;
  if (status.ok()) ranges = std::move(stored_ranges->value);
  for (uint32_t index = 0; index < kInodeBlockCount; ++index) {
    const auto block = read_stored_value<StoredInodeRange>(view, make_inode_block_key(index));
    status.Update(block.status());
    if (block.ok() && block->value.begin != block->value.end) ranges.push_back(block->value);
  }
  LDFS_RETURN_IF_ERROR(status);
  const StatusOr<InodeId> first = discard_inodes(view, inode_count);
  LDFS_RETURN_IF_ERROR(first.status());
  ranges.push_back({*first, *first + inode_count});
  if (ranges.size() > kMaxSkippedRanges)
    ranges.erase(ranges.begin(), ranges.end() - kMaxSkippedRanges);
  view.put_key(key, encode_stored_value(ranges));
  return OkStatus();
}

}  // namespace ldfs
