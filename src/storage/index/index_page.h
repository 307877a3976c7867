#pragma once

#include <list>
#include <memory>

#include "common/interval_set.h"
#include "storage/index/page_contents.h"
#include "storage/segments/blob_store.h"

namespace ldfs::storage {

// What a page references, so that it can be accounted for and deleted without being loaded.
struct PageUsage {
  uint64_t live_bytes = 0;  // With the encoded bytes.
  uint64_t damaged_bytes = 0;
  // Rows of (segment, referenced bytes); see packed_rows.h. Segment 0 has the encoded bytes.
  std::string packed_segments;

  bool operator==(const PageUsage&) const = default;
  bool is_valid() const;
  void visit_segments(absl::FunctionRef<void(SegmentId, uint64_t size)> visit) const;
  uint64_t count_encoded_bytes() const;
};

PageUsage compute_page_usage(const PageContents& contents);

// The part of a page that is always in memory, and that a directory block stores.
struct PageDescriptor {
  // The page ends where the next one starts.
  IndexKey first_key;
  // Exact while the page is not loaded, buffered updates included; otherwise an upper bound.
  Version max_version;
  Blob blob;        // Empty while the page is dirty.
  PageUsage usage;  // Of `blob`.
};

// Mutations of pages that are not loaded. The order of their application does not matter, provided
// that deletions come last.
struct IndexUpdates {
  std::vector<IndexEntry> entries;
  std::vector<Tombstone> tombstones;
  InodeSet deleted_inodes;
};

// The index owns one reference to a page. Any other prevents its eviction.
struct IndexPage {
  PageDescriptor descriptor;
  std::unique_ptr<PageContents> contents;  // Null unless the page is loaded.
  std::unique_ptr<IndexUpdates> updates;   // Null if the page is loaded.
  // The entries that `contents` has and `descriptor.blob` lacks; they have replaced no bytes. Each
  // snapshot stores them as updates, which costs less than writing the page again.
  std::vector<IndexEntry> additions;
  uint64_t addition_generation = 0;  // The first snapshot with the last of them.
  // `descriptor.blob` can be read once BlobStore::get_flushed_bytes() reaches this.
  uint64_t min_flushed_bytes = 0;
  bool is_loading = false;
  bool is_removed = false;

  // Owned by PageCache.
  std::list<std::weak_ptr<IndexPage>>::iterator cache_position;
  size_t cached_bytes = 0;
  TimePoint last_use_time;

  bool is_dirty() const { return descriptor.blob.empty(); }
  // Whether the page's blob or one of its entries is in `segments`.
  bool uses_any(const SegmentSet& segments) const;
};

using PagePointer = std::shared_ptr<IndexPage>;

}  // namespace ldfs::storage
