// The extents and tombstones of one index page, in memory and encoded. No I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/record.h"
#include "storage/segments/chunk.h"

namespace ldfs::storage {

struct IndexKey {
  InodeId inode = 0;
  uint64_t offset = 0;

  auto operator<=>(const IndexKey&) const = default;
};

using KeyRange = Interval<IndexKey>;

// Above every valid key.
inline constexpr IndexKey kEndKey{std::numeric_limits<InodeId>::max(), 0};

constexpr KeyRange make_key_range(InodeId inode, ByteRange range) {
  return {{inode, range.begin}, {inode, range.end}};
}

constexpr KeyRange make_key_range(IndexKey key) { return {key, {key.inode, key.offset + 1}}; }

// A byte range of a file whose data is part of one chunk, or of a shadow.
struct IndexEntry {
  InodeId inode = 0;
  ByteRange range;
  Version version;
  Chunk chunk;
  // The offset in `chunk` of the byte at `range.begin`.
  uint32_t chunk_offset = 0;
  // A damaged entry may keep its chunk, in case the read error was transient.
  bool is_damaged = false;

  bool operator==(const IndexEntry&) const = default;
  bool is_valid() const;
  bool is_encoded() const { return chunk.segment == 0 && !is_damaged; }
  KeyRange get_keys() const { return make_key_range(inode, range); }
  // `subrange` is within `range`.
  IndexEntry slice(ByteRange subrange) const;
  // `keys` overlaps get_keys().
  IndexEntry clip(const KeyRange& keys) const;
};

// Returns an entry without a chunk for the range and version of `extent`.
inline IndexEntry make_damaged_entry(const Extent& extent) {
  return {
      .inode = extent.inode, .range = extent.range, .version = extent.version, .is_damaged = true};
}

// The same for an extent that a shadow has. `source` is an Extent or an IndexEntry.
IndexEntry make_encoded_entry(const auto& source) {
  return {.inode = source.inode, .range = source.range, .version = source.version};
}

// A truncate of `key.inode` to `key.offset`.
struct Tombstone {
  IndexKey key;
  Version version;

  bool operator==(const Tombstone&) const = default;
  bool is_valid() const { return key < kEndKey && key.offset <= kMaxFileSize; }
  // Includes offset kMaxFileSize, so that it is never empty.
  KeyRange get_keys() const { return {key, {key.inode, kMaxFileSize + 1}}; }
};

// Methods that take `release` call it for each part of an entry that leaves the page or is refused,
// and return whether the page changed.
class PageContents {
 public:
  using EntryVisitor = absl::FunctionRef<void(const IndexEntry&)>;

  // Returns nothing unless `bytes` encodes a valid page for `keys`.
  static std::optional<PageContents> decode_page(const Buffer& bytes, const KeyRange& keys);
  std::string encode_page() const;

  // Inserts `entries` if they are ascending, and overlap no entry and no newer tombstone. It takes
  // no pass over the page.
  bool try_add_entries(std::span<const IndexEntry> entries);
  // Each ascending run of `entries` takes one pass over the page.
  bool insert_entries(std::span<const IndexEntry> entries, EntryVisitor release);
  // `first_key` is the lowest key of the page.
  bool insert_tombstone(const Tombstone& tombstone, IndexKey first_key, EntryVisitor release);
  bool delete_inodes(Interval<InodeId> inodes, EntryVisitor release);
  // Stores `entries`, which are ascending and at least one, whatever the versions are.
  void overwrite_ranges(std::span<const IndexEntry> entries, EntryVisitor release);
  // Visits the maximal parts of `entry` that insert_entries() would keep.
  void visit_winning_parts(const IndexEntry& entry, EntryVisitor visit) const;

  // Returns a key with about `lower_count` items below it, and at least one.
  IndexKey find_split_key(size_t lower_count) const;
  // Moves the items from `key` on to the result.
  PageContents split_at(IndexKey key);
  // Appends the items of the next page, whose lowest key is `key`.
  void append_page(const PageContents& next, IndexKey key);

  std::span<const IndexEntry> get_entries() const { return merge_recent_entries(); }
  // Returns the entries that overlap `keys`.
  std::span<const IndexEntry> find_entries(const KeyRange& keys) const;
  // Unlike the two above, these leave the recent entries unmerged, so a write can afford them.
  bool has_entries(const KeyRange& keys) const;
  // Returns the end of the last entry that overlaps `keys`, or 0.
  uint64_t find_end_offset(const KeyRange& keys) const;
  // Returns the tombstones that are the newest at some key of `keys`.
  std::span<const Tombstone> find_tombstones(const KeyRange& keys) const;
  Version compute_max_version() const;
  size_t get_item_count() const {
    return entries_.size() + recent_entries_.size() + tombstones_.size();
  }
  // Whether the page, whose lowest key is `key`, has more than a copied tombstone.
  bool has_items_from(IndexKey key) const {
    return !entries_.empty() || !recent_entries_.empty() ||
           (!tombstones_.empty() && tombstones_.back().key >= key);
  }
  size_t get_memory_bytes() const;

 private:
  bool is_valid(const KeyRange& keys) const;
  // Returns `entries_`, which then has all entries.
  std::vector<IndexEntry>& merge_recent_entries() const;

  // Sorted and disjoint. None has a byte under a newer tombstone.
  mutable std::vector<IndexEntry> entries_;
  // The same, and disjoint from those. The ranks of a checkpoint insert all over a file, and each
  // insertion into `entries_` would move half of a page that is in no cache of the CPU.
  mutable std::vector<IndexEntry> recent_entries_;
  // Sorted by key, and within a file also by version. Only the first can start before the page: it
  // is a copy of the newest tombstone that reaches into the page from the preceding ones.
  std::vector<Tombstone> tombstones_;
};

}  // namespace ldfs::storage
