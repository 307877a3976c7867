#include "storage/index/page_contents.h"

#include <absl/container/inlined_vector.h>

#include "common/codec.h"
#include "storage/log/log_format.h"
#include "storage/packed_rows.h"

namespace ldfs::storage {
namespace {

constexpr size_t kEntryColumnCount = 10;

struct EncodedPage {
  std::string packed_entries;
  std::vector<Tombstone> tombstones;
};

Row<kEntryColumnCount> convert_to_row(const IndexEntry& entry) {
  return {entry.inode,          entry.range.begin,
          entry.range.size(),   entry.version.epoch,
          entry.version.index,  entry.chunk.segment,
          entry.chunk.offset,   entry.chunk.size,
          entry.chunk.checksum, (uint64_t{entry.chunk_offset} * 2) + (entry.is_damaged ? 1 : 0)};
}

IndexEntry convert_to_entry(const Row<kEntryColumnCount>& row) {
  return {.inode = row[0],
          .range = {row[1], row[1] + row[2]},
          .version = {static_cast<Epoch>(row[3]), row[4]},
          .chunk = {row[5], static_cast<uint32_t>(row[6]), static_cast<uint32_t>(row[7]),
                    static_cast<uint32_t>(row[8])},
          .chunk_offset = static_cast<uint32_t>(row[9] / 2),
          .is_damaged = row[9] % 2 == 1};
}

bool supersedes(const IndexEntry& entry, const IndexEntry& existing) {
  if (entry.version != existing.version) return entry.version > existing.version;
  return existing.is_damaged && !entry.is_damaged;
}

template <typename Entry>
std::span<Entry> find_overlapping(std::span<Entry> entries, const KeyRange& keys) {
  if (keys.empty()) return {};
  const auto first = std::ranges::partition_point(
      entries, [&](const IndexEntry& entry) { return entry.get_keys().end <= keys.begin; });
  const auto last = std::partition_point(first, entries.end(), [&](const IndexEntry& entry) {
    return entry.get_keys().begin < keys.end;
  });
  return {first, last};
}

}  // namespace

bool IndexEntry::is_valid() const {
  if (range.empty() || !is_valid_extent(inode, range, ExtentKind::kData)) return false;
  if (chunk.segment == 0) return is_damaged;
  return chunk.is_valid() && chunk_offset + range.size() <= chunk.size;
}

IndexEntry IndexEntry::slice(ByteRange subrange) const {
  IndexEntry result = *this;
  result.range = subrange;
  result.chunk_offset += static_cast<uint32_t>(subrange.begin - range.begin);
  return result;
}

IndexEntry IndexEntry::clip(const KeyRange& keys) const {
  const KeyRange overlap = get_keys().intersect(keys);
  return slice({overlap.begin.offset, overlap.end.offset});
}

std::optional<PageContents> PageContents::decode_page(const Buffer& bytes, const KeyRange& keys) {
  StatusOr<EncodedPage> encoded = decode<EncodedPage>(bytes);
  if (!encoded.ok()) return std::nullopt;
  PageContents contents;
  contents.tombstones_ = std::move(encoded->tombstones);
  const bool is_unpacked = unpack_rows<kEntryColumnCount>(
      encoded->packed_entries,
      [&](const auto& row) { contents.entries_.push_back(convert_to_entry(row)); });
  if (!is_unpacked || !contents.is_valid(keys)) return std::nullopt;
  return contents;
}

std::string PageContents::encode_page() const {
  RowPacker<kEntryColumnCount> packer;
  for (const IndexEntry& entry : entries_) packer.add_row(convert_to_row(entry));
  return encode(EncodedPage{packer.get_bytes(), tombstones_});
}

bool PageContents::insert_entry(const IndexEntry& entry, EntryVisitor release) {
  absl::InlinedVector<ByteRange, 2> winning_ranges;
  visit_winning_parts(entry, [&](const IndexEntry& part) { winning_ranges.push_back(part.range); });
  uint64_t offset = entry.range.begin;
  for (const ByteRange& range : winning_ranges) {
    if (offset < range.begin) release(entry.slice({offset, range.begin}));
    overwrite_range(entry.slice(range), release);
    offset = range.end;
  }
  if (offset < entry.range.end) release(entry.slice({offset, entry.range.end}));
  return !winning_ranges.empty();
}

bool PageContents::insert_tombstone(const Tombstone& tombstone, IndexKey first_key,
                                    EntryVisitor release) {
  const IndexKey start = std::max(tombstone.key, first_key);
  const auto current = find_tombstones(make_key_range(start));
  if (!current.empty() && current.front().version >= tombstone.version) return false;
  std::erase_if(tombstones_, [&](const Tombstone& other) {
    return other.key.inode == start.inode && std::max(other.key, first_key) >= start &&
           other.version <= tombstone.version;
  });
  tombstones_.insert(std::ranges::lower_bound(tombstones_, tombstone.key, {}, &Tombstone::key),
                     tombstone);

  for (IndexEntry& entry : find_overlapping(std::span(entries_), tombstone.get_keys())) {
    if (entry.version >= tombstone.version) continue;
    const uint64_t new_end = std::max(entry.range.begin, tombstone.key.offset);
    release(entry.slice({new_end, entry.range.end}));
    entry.range.end = new_end;
  }
  std::erase_if(entries_, [](const IndexEntry& entry) { return entry.range.empty(); });
  return true;
}

bool PageContents::delete_inodes(Interval<InodeId> inodes, EntryVisitor release) {
  const size_t old_count = get_item_count();
  const auto first = std::ranges::lower_bound(entries_, inodes.begin, {}, &IndexEntry::inode);
  const auto last = std::ranges::lower_bound(entries_, inodes.end, {}, &IndexEntry::inode);
  std::for_each(first, last, release);
  entries_.erase(first, last);
  tombstones_.erase(
      std::ranges::lower_bound(tombstones_, IndexKey{inodes.begin, 0}, {}, &Tombstone::key),
      std::ranges::lower_bound(tombstones_, IndexKey{inodes.end, 0}, {}, &Tombstone::key));
  return get_item_count() != old_count;
}

void PageContents::visit_winning_parts(const IndexEntry& entry, EntryVisitor visit) const {
  ByteRange remaining = entry.range;
  for (const Tombstone& tombstone : find_tombstones(entry.get_keys())) {
    if (tombstone.version > entry.version) {
      remaining.end = std::min(remaining.end, tombstone.key.offset);
    }
  }
  for (const IndexEntry& existing : find_entries(make_key_range(entry.inode, remaining))) {
    if (supersedes(entry, existing)) continue;
    if (remaining.begin < existing.range.begin) {
      visit(entry.slice({remaining.begin, existing.range.begin}));
    }
    remaining.begin = existing.range.end;
  }
  if (!remaining.empty()) visit(entry.slice(remaining));
}

IndexKey PageContents::find_split_key(size_t lower_count) const {
  std::vector<IndexKey> keys;
  keys.reserve(get_item_count());
  for (const IndexEntry& entry : entries_) keys.push_back(entry.get_keys().begin);
  for (const Tombstone& tombstone : tombstones_) keys.push_back(tombstone.key);
  if (!tombstones_.empty()) std::ranges::sort(keys);
  // At most one tombstone and one entry start at or before the lowest key of the page.
  return keys.at(std::max<size_t>(lower_count, 2));
}

PageContents PageContents::split_at(IndexKey key) {
  const KeyRange upper_keys{key, kEndKey};
  PageContents upper;
  const std::span<const Tombstone> tombstones = find_tombstones(upper_keys);
  upper.tombstones_.assign(tombstones.begin(), tombstones.end());
  std::erase_if(tombstones_, [&](const Tombstone& tombstone) { return tombstone.key >= key; });

  for (const IndexEntry& entry : find_entries(upper_keys)) {
    upper.entries_.push_back(entry.clip(upper_keys));
  }
  while (!entries_.empty() && entries_.back().get_keys().begin >= key) entries_.pop_back();
  if (!entries_.empty()) entries_.back() = entries_.back().clip({{}, key});
  entries_.shrink_to_fit();
  return upper;
}

void PageContents::append_page(const PageContents& next, IndexKey key) {
  entries_.insert(entries_.end(), next.entries_.begin(), next.entries_.end());
  for (const Tombstone& tombstone : next.tombstones_) {
    if (tombstone.key >= key) tombstones_.push_back(tombstone);
  }
}

std::span<const IndexEntry> PageContents::find_entries(const KeyRange& keys) const {
  return find_overlapping(std::span(entries_), keys);
}

std::span<const Tombstone> PageContents::find_tombstones(const KeyRange& keys) const {
  if (keys.empty()) return {};
  auto first = std::ranges::upper_bound(tombstones_, keys.begin, {}, &Tombstone::key);
  if (first != tombstones_.begin() && (first - 1)->key.inode == keys.begin.inode) --first;
  return {first, std::ranges::lower_bound(tombstones_, keys.end, {}, &Tombstone::key)};
}

Version PageContents::compute_max_version() const {
  Version version;
  for (const IndexEntry& entry : entries_) version = std::max(version, entry.version);
  for (const Tombstone& tombstone : tombstones_) version = std::max(version, tombstone.version);
  return version;
}

size_t PageContents::get_memory_bytes() const {
  return sizeof(*this) + (entries_.capacity() * sizeof(IndexEntry)) +
         (tombstones_.capacity() * sizeof(Tombstone));
}

void PageContents::overwrite_range(const IndexEntry& entry, EntryVisitor release) {
  const std::span<const IndexEntry> old_entries = find_entries(entry.get_keys());
  absl::InlinedVector<IndexEntry, 3> new_entries;
  if (!old_entries.empty() && old_entries.front().range.begin < entry.range.begin) {
    new_entries.push_back(old_entries.front().clip({{}, entry.get_keys().begin}));
  }
  new_entries.push_back(entry);
  if (!old_entries.empty() && old_entries.back().range.end > entry.range.end) {
    new_entries.push_back(old_entries.back().clip({entry.get_keys().end, kEndKey}));
  }
  for (const IndexEntry& old_entry : old_entries) release(old_entry.clip(entry.get_keys()));

  const auto first = entries_.begin() + (old_entries.data() - entries_.data());
  const auto reused_count = std::min(std::ssize(old_entries), std::ssize(new_entries));
  const auto rest = std::copy_n(new_entries.begin(), reused_count, first);
  entries_.insert(entries_.erase(rest, first + std::ssize(old_entries)),
                  new_entries.begin() + reused_count, new_entries.end());
}

bool PageContents::is_valid(const KeyRange& keys) const {
  KeyRange remaining = keys;
  for (const IndexEntry& entry : entries_) {
    if (!entry.is_valid() || !remaining.contains(entry.get_keys())) return false;
    remaining.begin = entry.get_keys().end;
  }
  const auto is_unordered = [&](const Tombstone& left, const Tombstone& right) {
    return right.key <= std::max(left.key, keys.begin);
  };
  const auto is_in_page = [&](const Tombstone& tombstone) {
    return tombstone.get_keys().overlaps(keys);
  };
  return std::ranges::all_of(tombstones_, is_in_page) &&
         std::ranges::adjacent_find(tombstones_, is_unordered) == tombstones_.end();
}

}  // namespace ldfs::storage
