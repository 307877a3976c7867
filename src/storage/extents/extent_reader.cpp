#include "storage/extents/extent_reader.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "common/log.h"
#include "common/probe.h"
#include "storage/extents/read_ahead.h"
#include "storage/extents/read_cost.h"
#include "storage/index/index_queries.h"

namespace ldfs::storage {
namespace {

// Bounds the index memory that one read pins.
constexpr size_t kMaxLoadedPagesPerRead = 16;
// Unverified extents cannot be copied together, which saves more for smaller ones on average.
constexpr uint64_t kMinUnverifiedExtentSize = 4 * kKiB;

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

// The distinct chunks of some entries.
struct ChunkList {
  std::vector<ChunkUse> uses;
  absl::InlinedVector<size_t, 4> use_indexes;  // One for each entry.
};

ChunkList list_chunks(std::span<const IndexEntry> entries, bool allows_unverified_data) {
  ChunkList list;
  list.uses.reserve(entries.size());
  absl::flat_hash_map<Chunk, size_t> shared_indexes;
  size_t index = 0;
  for (const IndexEntry& entry : entries) {
    if (entries.size() == 1 || entry.range.size() == entry.chunk.size) {
      index = list.uses.size();
    } else if (list.uses.empty() || list.uses[index].chunk != entry.chunk) {
      index = shared_indexes.try_emplace(entry.chunk, list.uses.size()).first->second;
    }
    if (index == list.uses.size()) list.uses.push_back({entry.chunk});
    list.uses[index].used_bytes += entry.range.size();
    list.uses[index].is_damaged |= entry.is_damaged;
    list.uses[index].skips_verification =
        allows_unverified_data && entry.range.size() == entry.chunk.size && !entry.is_damaged;
    list.use_indexes.push_back(index);
  }
  return list;
}

Task<StatusOr<std::vector<ChunkBytes>>> fetch_chunks(StoreContext& context,
                                                     std::span<const ChunkUse> uses,
                                                     CacheMode cache_mode) {
  const auto is_partial = [](const ChunkUse& use) { return use.used_bytes < use.chunk.size; };
  if (cache_mode == CacheMode::kUse ||
      (cache_mode == CacheMode::kUseForParts && std::ranges::any_of(uses, is_partial))) {
    return context.chunk_cache.read_chunks(uses);
  }
  std::vector<Chunk> chunks(uses.size());
  std::ranges::transform(uses, chunks.begin(), &ChunkUse::chunk);
  std::vector<bool> skips_verification(uses.size());
  for (size_t index = 0; index < uses.size(); ++index)
    skips_verification[index] = uses[index].skips_verification;
  return context.reader.read_chunks(std::move(chunks), std::move(skips_verification));
}

// The entries that one read returns.
struct ReadSelection {
  absl::InlinedVector<IndexEntry, 2> entries;
  std::optional<uint64_t> next_offset;
  bool has_unloaded_page = false;
};

ReadSelection select_entries(ExtentIndex& index, InodeId inode, const RangeList& ranges,
                             const ReadLimits& limits) {
  ReadSelection selection;
  ReadCost cost;
  const auto select = [&](const IndexPage& page, const KeyRange& keys) {
    if (!page.contents) {
      selection.has_unloaded_page = true;
      selection.next_offset = keys.begin.offset;
      return VisitResult::kStop;
    }
    for (const IndexEntry& stored : page.contents->find_entries(keys)) {
      const IndexEntry entry = stored.clip(keys);
      if (cost.add_entry(entry) > limits.max_cost && !selection.entries.empty()) {
        selection.next_offset = entry.range.begin;
        return VisitResult::kStop;
      }
      selection.entries.push_back(entry);
    }
    return VisitResult::kContinue;
  };
  visit_page_ranges(index, inode, ranges, limits.start_offset, select);
  return selection;
}

}  // namespace

Task<StatusOr<std::vector<Extent>>> read_entries(StoreContext& context, ExtentIndex& index,
                                                 std::span<const IndexEntry> entries,
                                                 CacheMode cache_mode,
                                                 bool allows_unverified_data) {
  const ChunkList chunks = list_chunks(entries, allows_unverified_data);
  const auto results = co_await fetch_chunks(context, chunks.uses, cache_mode);
  if (!results.ok()) co_return results.status();

  std::vector<Extent> extents;
  extents.reserve(entries.size());
  std::vector<IndexEntry> changed_entries;
  for (const IndexEntry& entry : entries) {
    const ChunkBytes& bytes = (*results)[chunks.use_indexes[extents.size()]];
    extents.push_back(make_extent(entry, bytes));
    if (entry.is_encoded()) {
      extents.back().kind = ExtentKind::kEncoded;
    } else if (entry.is_damaged == bytes.has_value()) {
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

Task<StatusOr<RangeContents>> read_ranges(StoreContext& context, ExtentIndex& index, InodeId inode,
                                          RangeList ranges, ReadLimits limits) {
  // The index may still have a part of a deleted file.
  if (context.deleted_inodes.contains_value(inode)) co_return RangeContents{};
  std::optional<FileSize> file_size = find_loaded_file_size(index, inode);
  ReadSelection selection = select_entries(index, inode, ranges, limits);
  if (!file_size || (selection.has_unloaded_page &&
                     (selection.entries.empty() || !limits.allows_partial_result))) {
    const StatusOr<FileSize> loaded_size = co_await load_file_size(
        index, inode,
        list_page_keys(index, inode, ranges, limits.start_offset, kMaxLoadedPagesPerRead));
    if (!loaded_size.ok()) co_return loaded_size.status();
    file_size = *loaded_size;
    selection = select_entries(index, inode, ranges, limits);
  }
  if (selection.next_offset && !limits.allows_partial_result) {
    co_return RangeContents{{}, *file_size, limits.start_offset};
  }
  if (limits.reads_index_only) {
    RangeContents contents{{}, *file_size, selection.next_offset};
    for (const IndexEntry& entry : selection.entries) {
      contents.extents.push_back({entry.inode, entry.range, entry.version,
                                  entry.is_damaged ? ExtentKind::kDamaged : ExtentKind::kData});
    }
    co_return contents;
  }
  if (limits.omits_payload) {
    const auto stalled_chunks = context.reader.list_stalled_chunks();
    const auto is_stalled = [&](const Chunk& chunk) { return stalled_chunks.contains(chunk); };
    if (std::ranges::none_of(selection.entries, is_stalled, &IndexEntry::chunk)) {
      co_return make_error(EAGAIN, "no disk read of the ranges of inode {} is stalled", inode);
    }
    RangeContents contents{{}, *file_size, selection.next_offset};
    for (const IndexEntry& entry : selection.entries)
      contents.extents.push_back(make_extent(entry, std::nullopt));
    co_return contents;
  }
  if (context.is_read_ahead_enabled && limits.allows_read_ahead && ranges.size() == 1 &&
      !selection.entries.empty() && !selection.entries.front().is_encoded() &&
      !selection.next_offset) {
    start_read_ahead(context.chunk_cache, index, selection.entries);
  }
  const bool is_verified =
      !limits.allows_unverified_data ||
      selection.entries.size() * kMinUnverifiedExtentSize > ranges.count_bytes();
  auto extents = co_await read_entries(
      context, index, selection.entries,
      limits.allows_read_ahead ? CacheMode::kUse : CacheMode::kUseForParts, !is_verified);
  if (!extents.ok()) co_return extents.status();
  co_return RangeContents{*std::move(extents), *file_size, selection.next_offset, is_verified};
}

}  // namespace ldfs::storage
