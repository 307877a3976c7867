#include "storage/extents/extent_scanner.h"

#include "storage/extents/extent_reader.h"
#include "storage/extents/read_cost.h"

namespace ldfs::storage {
namespace {

// Bounds the duration of a scan that matches few extents.
constexpr size_t kMaxPagesPerScan = 64;

struct ScanSelection {
  std::vector<IndexEntry> entries;
  std::vector<Extent> tombstones;
  ReadCost cost;
};

// Adds the items of `keys` to `selection` until it reaches `max_cost`. Returns the next key.
IndexKey select_items(const PageContents& contents, KeyRange keys, const VersionSet& versions,
                      uint64_t max_cost, ScanSelection& selection) {
  for (const IndexEntry& entry : contents.find_entries(keys)) {
    if (!versions.contains_value(entry.version)) continue;
    if (selection.cost.add_entry(selection.entries.emplace_back(entry.clip(keys))) >= max_cost) {
      keys.end = entry.get_keys().end;
      break;
    }
  }
  for (const auto& [key, version] : contents.find_tombstones(keys)) {
    if (key < keys.begin || !versions.contains_value(version)) continue;
    selection.tombstones.push_back(
        {key.inode, {key.offset, kMaxFileSize}, version, ExtentKind::kTombstone});
    selection.cost.add_tombstone();
  }
  return keys.end;
}

// Returns the first key from `key` on whose page may have one of `versions`.
IndexKey skip_older_pages(const ExtentIndex& index, IndexKey key, const VersionSet& versions) {
  if (versions.empty() || index.empty()) return kEndKey;
  while (key < kEndKey) {
    const auto [page, page_keys] = index.find_page(key);
    if (page->descriptor.max_version >= versions.intervals.front().begin) break;
    key = page_keys.end;
  }
  return key;
}

// Verifies and loads pages from `cursor` on until their items reach `max_cost`. Returns their keys,
// and advances `cursor` past them.
Task<StatusOr<std::vector<KeyRange>>> find_scan_keys(ExtentIndex& index, const VersionSet& versions,
                                                     IndexKey& cursor, uint64_t max_cost) {
  std::vector<KeyRange> key_ranges;
  ScanSelection selection;
  while (key_ranges.size() < kMaxPagesPerScan) {
    cursor = skip_older_pages(index, cursor, versions);
    if (cursor >= kEndKey) break;
    if (cursor == index.find_page(cursor).second.begin) {
      LDFS_CO_RETURN_IF_ERROR(co_await index.verify_page(cursor));
    }
    LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages({make_key_range(cursor)}));
    const auto [page, page_keys] = index.find_page(cursor);
    if (!page) continue;
    const IndexKey end_key =
        select_items(*page->contents, {cursor, page_keys.end}, versions, max_cost, selection);
    key_ranges.push_back({std::exchange(cursor, end_key), end_key});
    if (selection.cost.get_total() >= max_cost) break;
  }
  co_return key_ranges;
}

}  // namespace

// The pages of a list share its chunks, so their entries are selected again at one instant, and
// read together.
Task<StatusOr<ScanPage>> scan_extents(StoreContext& context, ExtentIndex& index,
                                      VersionSet versions, IndexKey cursor, uint64_t max_cost) {
  cursor.offset = std::min(cursor.offset, kMaxFileSize + 1);
  const auto key_ranges = co_await find_scan_keys(index, versions, cursor, max_cost);
  if (!key_ranges.ok()) co_return key_ranges.status();
  LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages(*key_ranges));
  ScanSelection selection;
  for (const KeyRange& keys : *key_ranges) {
    index.visit_pages(keys, [&](const PagePointer& page, const KeyRange& page_keys) {
      const KeyRange part = keys.intersect(page_keys);
      if (part.begin >= cursor) return;
      const IndexKey end_key = select_items(*page->contents, part, versions, max_cost, selection);
      if (end_key < part.end) cursor = end_key;
    });
  }
  auto extents = co_await read_entries(context, index, selection.entries, CacheMode::kBypass);
  if (!extents.ok()) co_return extents.status();

  ScanPage result;
  const auto get_key = [](const Extent& extent) {
    return IndexKey{extent.inode, extent.range.begin};
  };
  std::ranges::merge(selection.tombstones, *extents, std::back_inserter(result.extents), {},
                     get_key, get_key);
  if (cursor < kEndKey) result.next_cursor = ScanCursor{cursor.inode, cursor.offset};
  co_return result;
}

}  // namespace ldfs::storage
