#pragma once

#include <map>

#include "storage/store_context.h"

namespace ldfs::storage {

using PageMap = absl::btree_map<IndexKey, PagePointer>;

// Stores a group's page descriptors in blocks, so that a snapshot writes only those that changed.
class PageDirectory {
 public:
  struct Contents {
    std::vector<PageDescriptor> descriptors;
    bool is_complete = true;
  };

  explicit PageDirectory(StoreContext& context) : context_(context) {}

  Task<StatusOr<Contents>> restore(std::vector<DirectoryBlock> blocks);
  // Notes that the page at `key` was added, changed or removed.
  void invalidate_block(IndexKey key);
  std::vector<Blob> list_blobs() const;
  void evacuate_segments(const SegmentSet& segments);
  // Writes the invalidated blocks. None of `pages` is dirty.
  std::vector<DirectoryBlock> take_snapshot(const PageMap& pages);

 private:
  void write_blocks(const KeyRange& keys, const PageMap& pages);

  StoreContext& context_;
  // Partitions the key space. An invalidated block has an empty blob.
  std::map<IndexKey, Blob> blocks_{{IndexKey{}, Blob{}}};
};

}  // namespace ldfs::storage
