#include "storage/index/page_contents.h"

#include <absl/container/inlined_vector.h>

#include "storage/log/log_format.h"

namespace ldfs::storage {
namespace {

constexpr size_t kMaxRecentEntries = 96;

bool supersedes(const IndexEntry& entry, const IndexEntry& existing) {
  if (entry.version != existing.version) return entry.version > existing.version;
  if (existing.is_encoded()) return false;
  return entry.is_encoded() || (existing.is_damaged && !entry.is_damaged);
}

template <typename Entry>
std::span<Entry> find_overlapping(std::span<Entry> entries, const KeyRange& keys) {
  if (keys.empty()) return {};
  // Files mostly grow at their end.
  if (entries.empty() || entries.back().get_keys().end <= keys.begin) return entries.last(0);
  const auto first = std::ranges::partition_point(
      entries, [&](const IndexEntry& entry) { return entry.get_keys().end <= keys.begin; });
  const auto starts_before_end = [&](const IndexEntry& entry) {
    return entry.get_keys().begin < keys.end;
  };
  // Most ranges overlap one entry at most.
  auto last = first;
  for (; last != entries.end() && last - first < 2; ++last) {
    if (!starts_before_end(*last)) return {first, last};
  }
  return {first, std::partition_point(last, entries.end(), starts_before_end)};
}

// Both are sorted, and disjoint from each other.
void merge_entries(std::vector<IndexEntry>& entries, std::span<const IndexEntry> additions) {
  size_t old_count = entries.size();
  entries.insert(entries.end(), additions.begin(), additions.end());
  for (size_t count = additions.size(); count > 0; --count) {
    const IndexEntry& addition = additions[count - 1];
    for (; old_count > 0 && entries[old_count - 1].get_keys().begin > addition.get_keys().begin;
         --old_count)
      entries[old_count + count - 1] = entries[old_count - 1];
    entries[old_count + count - 1] = addition;
  }
}

}  // namespace

bool IndexEntry::is_valid() const {
  if (range.empty() || !is_valid_extent(inode, range, ExtentKind::kData)) return false;
  if (chunk.segment == 0) return true;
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

std::vector<IndexEntry>& PageContents::merge_recent_entries() const {
  if (!recent_entries_.empty()) merge_entries(entries_, std::exchange(recent_entries_, {}));
  return entries_;
}

bool PageContents::try_add_entries(std::span<const IndexEntry> entries) {
  IndexKey min_key;
  for (const IndexEntry& entry : entries) {
    const KeyRange keys = entry.get_keys();
    const auto is_newer = [&](const Tombstone& tombstone) {
      return tombstone.version > entry.version;
    };
    if (keys.empty() || keys.begin < std::exchange(min_key, keys.end) || has_entries(keys) ||
        std::ranges::any_of(find_tombstones(keys), is_newer)) {
      return false;
    }
  }
  const bool is_at_end =
      entries_.empty() || entries_.back().get_keys().end <= entries.front().get_keys().begin;
  if (is_at_end || entries.size() >= kMaxRecentEntries) {
    merge_entries(entries_, entries);
    return true;
  }
  merge_entries(recent_entries_, entries);
  if (recent_entries_.size() >= kMaxRecentEntries) merge_recent_entries();
  return true;
}

bool PageContents::insert_entries(std::span<const IndexEntry> entries, EntryVisitor release) {
  bool is_changed = false;
  absl::InlinedVector<IndexEntry, 2> winners;
  for (size_t index = 0; index < entries.size(); ++index) {
    const IndexEntry& entry = entries[index];
    uint64_t offset = entry.range.begin;
    visit_winning_parts(entry, [&](const IndexEntry& part) {
      if (offset < part.range.begin) release(entry.slice({offset, part.range.begin}));
      winners.push_back(part);
      offset = part.range.end;
    });
    if (offset < entry.range.end) release(entry.slice({offset, entry.range.end}));
    const bool is_end_of_run =
        index + 1 == entries.size() || entries[index + 1].get_keys().begin < entry.get_keys().end;
    if (is_end_of_run && !winners.empty()) {
      overwrite_ranges(winners, release);
      winners.clear();
      is_changed = true;
    }
  }
  return is_changed;
}

bool PageContents::insert_tombstone(const Tombstone& tombstone, IndexKey first_key,
                                    EntryVisitor release) {
  const IndexKey start = std::max(tombstone.key, first_key);
  const auto current = find_tombstones(make_key_range(start));
  if (!current.empty() && current.front().version >= tombstone.version) return false;
  merge_recent_entries();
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
  merge_recent_entries();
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
  for (const IndexEntry& entry : get_entries()) keys.push_back(entry.get_keys().begin);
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
  merge_entries(merge_recent_entries(), next.get_entries());
  for (const Tombstone& tombstone : next.tombstones_) {
    if (tombstone.key >= key) tombstones_.push_back(tombstone);
  }
}

std::span<const IndexEntry> PageContents::find_entries(const KeyRange& keys) const {
  return find_overlapping(get_entries(), keys);
}

bool PageContents::has_entries(const KeyRange& keys) const { return find_end_offset(keys) != 0; }

uint64_t PageContents::find_end_offset(const KeyRange& keys) const {
  uint64_t end_offset = 0;
  for (const std::span<IndexEntry> entries : {std::span(entries_), std::span(recent_entries_)}) {
    const std::span<IndexEntry> found = find_overlapping(entries, keys);
    if (!found.empty()) end_offset = std::max(end_offset, found.back().range.end);
  }
  return end_offset;
}

std::span<const Tombstone> PageContents::find_tombstones(const KeyRange& keys) const {
  if (keys.empty()) return {};
  auto first = std::ranges::upper_bound(tombstones_, keys.begin, {}, &Tombstone::key);
  if (first != tombstones_.begin() && (first - 1)->key.inode == keys.begin.inode) --first;
  return {first, std::ranges::lower_bound(tombstones_, keys.end, {}, &Tombstone::key)};
}

Version PageContents::compute_max_version() const {
  Version version;
  for (const IndexEntry& entry : get_entries()) version = std::max(version, entry.version);
  for (const Tombstone& tombstone : tombstones_) version = std::max(version, tombstone.version);
  return version;
}

size_t PageContents::get_memory_bytes() const {
  return sizeof(*this) + ((entries_.capacity() + recent_entries_.capacity()) * sizeof(IndexEntry)) +
         (tombstones_.capacity() * sizeof(Tombstone));
}

void PageContents::overwrite_ranges(std::span<const IndexEntry> entries, EntryVisitor release) {
  merge_recent_entries();
  const std::span<IndexEntry> old_entries = find_overlapping(
      std::span(entries_), {entries.front().get_keys().begin, entries.back().get_keys().end});
  const auto first = entries_.begin() + (old_entries.data() - entries_.data());
  if (old_entries.empty()) {
    entries_.insert(first, entries.begin(), entries.end());
    return;
  }
  absl::InlinedVector<IndexEntry, 3> merged;
  merged.reserve(old_entries.size() + entries.size() + 1);
  auto old = old_entries.begin();
  for (const IndexEntry& entry : entries) {
    const KeyRange keys = entry.get_keys();
    for (; old != old_entries.end() && old->get_keys().end <= keys.begin; ++old) {
      merged.push_back(*old);
    }
    for (; old != old_entries.end() && old->get_keys().begin < keys.end; ++old) {
      if (old->get_keys().begin < keys.begin) merged.push_back(old->clip({{}, keys.begin}));
      release(old->clip(keys));
      if (old->get_keys().end <= keys.end) continue;
      *old = old->clip({keys.end, kEndKey});
      break;
    }
    merged.push_back(entry);
  }
  merged.insert(merged.end(), old, old_entries.end());

  const auto reused_count = std::min(std::ssize(old_entries), std::ssize(merged));
  const auto rest = std::copy_n(merged.begin(), reused_count, first);
  entries_.insert(entries_.erase(rest, first + std::ssize(old_entries)),
                  merged.begin() + reused_count, merged.end());
}

}  // namespace ldfs::storage
