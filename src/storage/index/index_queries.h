// Lookups in an extent index that read no payload. Those that Store also has follow its contract.
#pragma once

#include "storage/index/extent_index.h"

namespace ldfs::storage {

enum class VisitResult : uint8_t { kContinue, kSkipPage, kStop };

// Calls `visit(page, keys)` in key order for each part of `ranges`, from `start_offset` on, that
// lies in one page. `visit` returns a VisitResult, and does not modify the index.
template <typename Visitor>
void visit_page_ranges(ExtentIndex& index, InodeId inode, const RangeList& ranges,
                       uint64_t start_offset, Visitor visit) {
  if (index.empty() || ranges.get_bounds().empty()) return;
  const size_t count = ranges.size();
  for (size_t next = ranges.find_first_ending_after(start_offset); next < count;
       next = ranges.find_first_ending_after(start_offset, next)) {
    const IndexKey key{inode, std::max(start_offset, ranges[next].begin)};
    const auto [page, page_keys] = index.use_page(key);
    VisitResult result = VisitResult::kContinue;
    for (size_t each = next; each < count && result == VisitResult::kContinue; ++each) {
      const KeyRange keys = make_key_range(inode, ranges[each]).intersect({key, page_keys.end});
      result = keys.empty() ? VisitResult::kSkipPage : visit(*page, keys);
    }
    if (result == VisitResult::kStop || page_keys.end.inode != inode) return;
    start_offset = page_keys.end.offset;
  }
}

// Returns a key of each of the first `max_count` pages that visit_page_ranges() visits.
std::vector<KeyRange> list_page_keys(ExtentIndex& index, InodeId inode, const RangeList& ranges,
                                     uint64_t start_offset, size_t max_count);

std::optional<std::vector<Version>> find_newer_versions(ExtentIndex& index, InodeId inode,
                                                        const RangeList& ranges, Version fence);
std::vector<Version> list_newer_tombstones(ExtentIndex& index, InodeId inode,
                                           const RangeList& ranges, Version fence);
// Loads the pages that find_newer_versions() needs.
Task<Status> load_version_pages(ExtentIndex& index, InodeId inode, const RangeList& ranges);

// Returns nothing if a page must be loaded first.
std::optional<FileSize> find_loaded_file_size(ExtentIndex& index, InodeId inode);
// On success the pages of `key_ranges` are loaded too, until the caller next suspends.
Task<StatusOr<FileSize>> load_file_size(ExtentIndex& index, InodeId inode,
                                        std::vector<KeyRange> key_ranges);
// The same for several inodes, whose pages are then all loaded together.
Task<StatusOr<std::vector<FileSize>>> load_file_sizes(ExtentIndex& index,
                                                      std::vector<InodeId> inodes,
                                                      std::vector<KeyRange> key_ranges);

// Returns the key range of each of `entries`.
std::vector<KeyRange> list_key_ranges(std::span<const IndexEntry> entries);

}  // namespace ldfs::storage
