#include "storage/extents/extent_reader.h"

#include "common/log.h"
#include "common/probe.h"
#include "storage/index/index_queries.h"

namespace ldfs::storage {
namespace {

// Bounds the duration of a scan that matches few extents.
constexpr size_t kMaxPagesPerScan = 64;

Extent make_extent(const IndexEntry& entry, const ChunkBytes& bytes) {
  Extent extent{entry.inode, entry.range, entry.version};
  if (!bytes) {
    extent.kind = ExtentKind::kDamaged;
  } else if (entry.range.size() == entry.chunk.size) {
    extent.payload = {entry.chunk.checksum, *bytes};
  } else {
    extent.payload = make_payload(bytes->slice(entry.chunk_offset, entry.range.size()));
  }
  return extent;
}

// Prefetches the entries of the same page that are contiguous with `keys`: normally the rest of the
// stripe, which a restore reads next and which lies in a few runs in the log.
void prefetch_neighbours(ChunkCache& cache, const PageContents& page, const KeyRange& keys) {
  const uint64_t max_bytes =
      std::clamp(32 * (keys.end.offset - keys.begin.offset), 64 * kKiB, kMiB);
  const std::span<const IndexEntry> entries = page.get_entries();
  const std::span<const IndexEntry> requested = page.find_entries(keys);
  const auto is_contiguous = [&](size_t position) {
    return position > 0 && position < entries.size() &&
           entries[position - 1].get_keys().end == entries[position].get_keys().begin;
  };
  const auto first = static_cast<size_t>(requested.data() - entries.data());
  const size_t last = first + requested.size();
  size_t begin = first;
  size_t end = last;
  const auto has_room = [&] {
    return entries[end - 1].range.end - entries[begin].range.begin < max_bytes;
  };
  while (has_room() && is_contiguous(end)) ++end;
  while (has_room() && is_contiguous(begin)) --begin;
  cache.prefetch_chunks(entries.subspan(last, end - last));
  cache.prefetch_chunks(entries.subspan(begin, first - begin));
}

Task<StatusOr<std::vector<ChunkBytes>>> fetch_chunks(StoreContext& context,
                                                     const std::vector<IndexEntry>& entries,
                                                     CacheMode cache_mode) {
  if (cache_mode == CacheMode::kUse) return context.chunk_cache.read_chunks(entries);
  std::vector<Chunk> chunks(entries.size());
  std::ranges::transform(entries, chunks.begin(), &IndexEntry::chunk);
  return context.reader.read_chunks(std::move(chunks));
}

// The part of one index page that a scan returns.
struct ScanSelection {
  std::vector<IndexEntry> entries;
  std::vector<Extent> tombstones;
  uint64_t cost = 0;
  IndexKey end_key;
};

ScanSelection select_items(const PageContents& contents, const KeyRange& keys,
                           const VersionSet& versions, uint64_t max_cost) {
  ScanSelection selection{.end_key = keys.end};
  for (const IndexEntry& entry : contents.find_entries(keys)) {
    if (!versions.contains_value(entry.version)) continue;
    selection.cost +=
        get_record_cost(selection.entries.emplace_back(entry.clip(keys)).range.size());
    if (selection.cost >= max_cost) {
      selection.end_key = entry.get_keys().end;
      break;
    }
  }
  for (const auto& [key, version] : contents.find_tombstones({keys.begin, selection.end_key})) {
    if (key < keys.begin || !versions.contains_value(version)) continue;
    selection.tombstones.push_back(
        {key.inode, {key.offset, kMaxFileSize}, version, ExtentKind::kTombstone});
    selection.cost += get_record_cost(0);
  }
  return selection;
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

}  // namespace

Task<StatusOr<std::vector<Extent>>> read_entries(StoreContext& context, ExtentIndex& index,
                                                 std::vector<IndexEntry> entries,
                                                 CacheMode cache_mode) {
  const auto results = co_await fetch_chunks(context, entries, cache_mode);
  if (!results.ok()) co_return results.status();

  std::vector<Extent> extents;
  extents.reserve(entries.size());
  std::vector<IndexEntry> changed_entries;
  for (const IndexEntry& entry : entries) {
    const ChunkBytes& bytes = (*results)[extents.size()];
    extents.push_back(make_extent(entry, bytes));
    if (entry.is_damaged == bytes.has_value()) {
      changed_entries.emplace_back(entry).is_damaged = !entry.is_damaged;
    }
  }
  if (changed_entries.empty()) co_return extents;

  if (const auto damaged = std::ranges::find_if(changed_entries, &IndexEntry::is_damaged);
      damaged != changed_entries.end()) {
    hit_probe<"storage.damage_found_by_read">();
    log_warning("checksum mismatch in {} at offset {}", format_segment_name(damaged->chunk.segment),
                damaged->chunk.offset);
  }
  LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages(list_key_ranges(changed_entries)));
  for (const IndexEntry& entry : changed_entries) index.replace_entry(entry.chunk, entry);
  co_return extents;
}

Task<StatusOr<RangeContents>> read_range(StoreContext& context, ExtentIndex& index, InodeId inode,
                                         ByteRange range) {
  const KeyRange keys = make_key_range(inode, range);
  const StatusOr<FileSize> file_size = co_await load_file_size(index, inode, keys);
  if (!file_size.ok()) co_return file_size.status();
  std::vector<IndexEntry> entries = list_entries(index, keys);
  if (!entries.empty() && !context.chunk_cache.is_known(entries.front().chunk)) {
    const IndexKey key = entries.front().get_keys().begin;
    prefetch_neighbours(context.chunk_cache, *index.find_page(key).first->contents,
                        {key, keys.end});
  }
  auto extents = co_await read_entries(context, index, std::move(entries), CacheMode::kUse);
  if (!extents.ok()) co_return extents.status();
  co_return RangeContents{*std::move(extents), *file_size};
}

Task<StatusOr<ScanPage>> scan_extents(StoreContext& context, ExtentIndex& index,
                                      VersionSet versions, IndexKey cursor, uint64_t max_bytes) {
  ScanPage result;
  cursor.offset = std::min(cursor.offset, kMaxFileSize + 1);
  for (size_t page_count = 0; page_count < kMaxPagesPerScan; ++page_count) {
    cursor = skip_older_pages(index, cursor, versions);
    if (cursor >= kEndKey) break;
    if (cursor == index.find_page(cursor).second.begin) {
      LDFS_CO_RETURN_IF_ERROR(co_await index.verify_page(cursor));
    }
    LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages({make_key_range(cursor)}));
    const auto [page, page_keys] = index.find_page(cursor);
    if (!page) continue;
    ScanSelection selection =
        select_items(*page->contents, {cursor, page_keys.end}, versions, max_bytes);
    auto extents =
        co_await read_entries(context, index, std::move(selection.entries), CacheMode::kBypass);
    if (!extents.ok()) co_return extents.status();
    const auto get_key = [](const Extent& extent) {
      return IndexKey{extent.inode, extent.range.begin};
    };
    std::ranges::merge(selection.tombstones, *extents, std::back_inserter(result.extents), {},
                       get_key, get_key);
    cursor = selection.end_key;
    if (selection.cost >= max_bytes) break;
    max_bytes -= selection.cost;
  }
  if (cursor < kEndKey) result.next_cursor = ScanCursor{cursor.inode, cursor.offset};
  co_return result;
}

}  // namespace ldfs::storage
