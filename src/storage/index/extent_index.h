#pragma once

#include "storage/index/page_directory.h"

namespace ldfs::storage {

// One group's committed extents: pages that partition the (inode, offset) key space and are loaded
// on demand. Mutations are synchronous; those of a page that is not loaded are buffered, and merged
// in the background. The index holds the segment references of its entries.
class ExtentIndex {
 public:
  using PageVisitor = absl::FunctionRef<void(const PagePointer& page, const KeyRange& page_keys)>;
  // Receives the highest version of a page of which no valid copy is left.
  using LossHandler = absl::AnyInvocable<void(Version max_version)>;

  ExtentIndex(StoreContext& context, LossHandler on_loss);

  // Fastest if `entries` are ascending.
  void insert_entries(std::span<const IndexEntry> entries);
  void insert_tombstone(const Tombstone& tombstone);
  // Returns the number of whole pages that it removed. If that is `max_page_count`, the deletion
  // is incomplete and the call must be repeated.
  size_t delete_inodes(Interval<InodeId> inodes, size_t max_page_count);
  void clear();
  // Gives the chunk and damage state of `replacement` to the bytes of its range that are still
  // stored in `old_chunk`. The pages of that range are loaded.
  void replace_entry(const Chunk& old_chunk, const IndexEntry& replacement);

  // Visits the pages that overlap `keys`, in order. `visit` must not add or remove pages.
  void visit_pages(const KeyRange& keys, PageVisitor visit);
  // Returns the page that has `key`, and its keys. The page is null if the index has no pages.
  std::pair<PagePointer, KeyRange> find_page(IndexKey key) const;
  // As find_page(), and counts as a use of the page. The index is not empty.
  std::pair<PagePointer, KeyRange> use_page(IndexKey key);
  // Returns the keys of the first page, from that of `key` on, that may have a version from
  // `min_version` on, or an empty range. It is defined in file_usage.cpp.
  KeyRange find_changed_page(IndexKey key, Version min_version);
  // On success all pages that overlap `key_ranges` are loaded, until the caller next suspends.
  Task<Status> load_pages(std::vector<KeyRange> key_ranges);
  // As load_pages(), for writes, whose number nothing else limits. Each key range is in one page.
  Task<Status> load_pages_within_budget(std::vector<KeyRange> key_ranges);
  // Loads a few of the pages that have buffered updates, in turn, which merges these.
  Task<Status> load_buffered_pages();
  size_t get_buffered_page_count() const { return buffered_keys_.size(); }
  // Reads both stored copies of the page that has `key`, and rewrites it if one is damaged.
  Task<Status> verify_page(IndexKey key);
  // Makes the next snapshot rewrite `page`, which is loaded.
  void mark_dirty(const PagePointer& page);
  PageDirectory& get_directory() { return directory_; }

  bool empty() const { return pages_.empty(); }
  // These count buffered entries in full until they are merged.
  uint64_t get_live_bytes() const { return live_bytes_; }
  bool has_damage() const { return damaged_bytes_ > 0; }
  // Returns the files whose FileRegister::kShadow has been written since the last call.
  absl::btree_set<InodeId> take_newly_encoded_files() {
    return std::exchange(newly_encoded_files_, {});
  }

  size_t get_dirty_page_count() const { return dirty_keys_.size(); }
  // Makes the pages dirty whose last addition precedes the snapshot `min_generation`.
  void retire_additions(uint64_t min_generation);
  // Passes up to `max_count` dirty pages to the blob store.
  void write_dirty_pages(size_t max_count);
  IndexSnapshot take_snapshot();
  // Returns false if a part of the directory is lost.
  Task<StatusOr<bool>> restore(IndexSnapshot snapshot);

 private:
  KeyRange get_page_keys(PageMap::const_iterator position) const;
  void retain_entries(std::span<const IndexEntry> entries);
  void release_entry(const IndexEntry& entry);
  void release_usage(const PageUsage& usage);
  auto make_releaser() {
    return [this](const IndexEntry& entry) { release_entry(entry); };
  }

  // Calls `modify` for each page that overlaps `keys`, with the page's keys from `keys.begin` on,
  // and rebalances those for which it returns true. `modify` may remove its page.
  void modify_pages(const KeyRange& keys,
                    absl::FunctionRef<bool(IndexPage& page, const KeyRange& keys)> modify);
  // Returns whether `page` is loaded and has become dirty.
  bool insert_into_page(IndexPage& page, std::span<const IndexEntry> entries);
  // `page` has just got `entries`. Returns false if it must be written again instead.
  bool try_record_additions(IndexPage& page, std::span<const IndexEntry> entries);
  void clear_additions(IndexPage& page);
  IndexUpdates& get_updates(IndexPage& page);
  PagePointer add_page(IndexKey first_key, PageContents contents);
  // Releases what `page` references, and gives its keys to the preceding page.
  void remove_page(IndexPage& page);
  void rebalance_page(const PagePointer& page);
  void split_page(const PagePointer& page);
  void merge_page(const PagePointer& page);

  Task<> merge_buffered_updates();
  Task<> load_page(PagePointer page);
  void finish_loading(const PagePointer& page, const BlobContents& stored);

  StoreContext& context_;
  LossHandler on_loss_;
  // Empty, or with a first page at the lowest key.
  PageMap pages_;
  PageDirectory directory_{context_};
  absl::btree_set<IndexKey> dirty_keys_;
  absl::btree_set<IndexKey> buffered_keys_;
  absl::btree_set<IndexKey> addition_keys_;  // Of the pages that have additions.
  IndexKey sweep_key_;                       // Where load_buffered_pages() continues.
  // With the three sets above, it has each page with a version from `min_tracked_version_` on.
  absl::btree_set<IndexKey> written_keys_;
  Version min_tracked_version_{UINT32_MAX, UINT64_MAX};
  absl::btree_set<InodeId> newly_encoded_files_;
  uint64_t live_bytes_ = 0;
  uint64_t damaged_bytes_ = 0;
  uint64_t load_error_count_ = 0;
  Status last_load_error_;
  Condition load_finished_{context_.clock};
  Condition updates_buffered_{context_.clock};
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
