#include "storage/index/file_usage.h"

#include <absl/container/btree_set.h>

#include "common/system_inode.h"

namespace ldfs::storage {
namespace {

// Bounds the disk reads of one list_changed_files().
constexpr size_t kMaxListedPageCount = 32;

uint64_t sum_entry_bytes(std::span<const IndexEntry> entries) {
  uint64_t byte_count = 0;
  for (const IndexEntry& entry : entries) byte_count += entry.range.size();
  return byte_count;
}

class ByteCounter {
 public:
  ByteCounter(ExtentIndex& index, InodeId inode, size_t max_scan_count)
      : index_(index), file_keys_{{inode, 0}, {inode + 1, 0}}, scan_count_(max_scan_count) {}

  // Returns the result, or nothing if the page of get_next_key() must be loaded first.
  std::optional<uint64_t> count_loaded_pages() {
    while (next_key_ < file_keys_.end && !index_.empty()) {
      const auto [page, page_keys] = index_.find_page(next_key_);
      const KeyRange keys = page_keys.intersect({next_key_, file_keys_.end});
      if (keys == page_keys && !page->is_dirty() && !page->updates) {
        const PageUsage& usage = page->descriptor.usage;
        byte_count_ += usage.live_bytes + usage.damaged_bytes + sum_entry_bytes(page->additions);
      } else if (scan_count_ == 0) {
        return kMaxFileSize;
      } else if (page->contents) {
        --scan_count_;
        for (const IndexEntry& entry : page->contents->find_entries(keys)) {
          byte_count_ += entry.range.end - std::max(entry.range.begin, keys.begin.offset);
        }
      } else {
        return std::nullopt;
      }
      next_key_ = keys.end;
    }
    return byte_count_;
  }

  IndexKey get_next_key() const { return next_key_; }

 private:
  ExtentIndex& index_;
  KeyRange file_keys_;
  size_t scan_count_;
  IndexKey next_key_ = file_keys_.begin;
  uint64_t byte_count_ = 0;
};

// `keys` belong to a page that has changed.
Task<StatusOr<absl::btree_set<InodeId>>> list_changed_inodes(ExtentIndex& index, KeyRange keys,
                                                             Version min_version) {
  absl::btree_set<InodeId> inodes;
  if (keys.begin.inode == keys.end.inode) {
    inodes.insert(keys.begin.inode);
    co_return inodes;
  }
  LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages({keys}));
  index.visit_pages(keys, [&](const PagePointer& page, const KeyRange& page_keys) {
    for (const IndexEntry& entry : page->contents->find_entries(keys.intersect(page_keys))) {
      if (entry.version >= min_version) inodes.insert(inodes.end(), entry.inode);
    }
    for (const Tombstone& tombstone : page->contents->find_tombstones(keys.intersect(page_keys))) {
      if (tombstone.version >= min_version) inodes.insert(tombstone.key.inode);
    }
  });
  co_return inodes;
}

}  // namespace

std::optional<uint64_t> find_file_bytes(ExtentIndex& index, InodeId inode, size_t max_scan_count) {
  return ByteCounter(index, inode, max_scan_count).count_loaded_pages();
}

Task<StatusOr<uint64_t>> count_file_bytes(ExtentIndex& index, InodeId inode,
                                          size_t max_scan_count) {
  for (ByteCounter counter(index, inode, max_scan_count);;) {
    if (const std::optional<uint64_t> byte_count = counter.count_loaded_pages())
      co_return *byte_count;
    LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages({make_key_range(counter.get_next_key())}));
  }
}

// Only a higher version of the same file replaces an extent or a tombstone. So each change of a
// file's bytes leaves a version in the index that is at least that of the change.
Task<StatusOr<ChangedFiles>> list_changed_files(ExtentIndex& index, Version min_version,
                                                InodeId first_inode, size_t max_count) {
  ChangedFiles result;
  KeyRange remaining_keys{{first_inode, 0}, {kFirstSystemInode, 0}};
  for (size_t page_count = 0; !remaining_keys.empty(); ++page_count) {
    const KeyRange keys =
        index.find_changed_page(remaining_keys.begin, min_version).intersect(remaining_keys);
    if (keys.empty()) break;
    if (page_count == kMaxListedPageCount) {
      result.next_inode = keys.begin.inode;
      break;
    }
    const auto inodes = co_await list_changed_inodes(index, keys, min_version);
    LDFS_CO_RETURN_IF_ERROR(inodes.status());
    remaining_keys.begin = keys.end;
    for (const InodeId inode : *inodes) {
      if (result.files.size() >= max_count) {
        result.next_inode = inode;
        co_return result;
      }
      const StatusOr<uint64_t> byte_count = co_await count_file_bytes(index, inode, SIZE_MAX);
      LDFS_CO_RETURN_IF_ERROR(byte_count.status());
      result.files.push_back({inode, *byte_count});
      remaining_keys.begin = std::max(keys.end, {inode + 1, 0});
    }
  }
  co_return result;
}

KeyRange ExtentIndex::find_changed_page(IndexKey key, Version min_version) {
  if (min_version < min_tracked_version_) {
    for (const auto& [first_key, page] : pages_) {
      if (page->descriptor.max_version >= min_version) written_keys_.insert(first_key);
    }
  }
  min_tracked_version_ = min_version;
  for (key = find_page(key).second.begin;;) {
    IndexKey first_key = kEndKey;
    for (const auto* keys : {&written_keys_, &dirty_keys_, &addition_keys_, &buffered_keys_}) {
      const auto next = keys->lower_bound(key);
      if (next != keys->end()) first_key = std::min(first_key, *next);
    }
    if (first_key == kEndKey) return {};
    const auto [page, page_keys] = find_page(first_key);
    if (page->descriptor.max_version >= min_version) return page_keys;
    written_keys_.erase(first_key);
    key = page_keys.end;
  }
}

}  // namespace ldfs::storage
