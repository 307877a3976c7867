#include "storage/index/index_queries.h"

#include <variant>

namespace ldfs::storage {
namespace {

// Returns the file's size, or a key whose page must be loaded first.
std::variant<FileSize, IndexKey> find_file_size(ExtentIndex& index, InodeId inode) {
  const KeyRange file_keys = make_key_range(inode, {0, kMaxFileSize + 1});
  FileSize file_size;
  for (IndexKey key{inode, kMaxFileSize}; !index.empty();) {
    const auto [page, page_keys] = index.use_page(key);
    if (!page->contents) return key;
    const auto tombstones = page->contents->find_tombstones(file_keys);
    if (!tombstones.empty() && tombstones.back().version > file_size.newest_tombstone) {
      const uint64_t size = tombstones.back().key.offset;
      file_size = {size, tombstones.back().version, size};
    }
    file_size.size = std::max(file_size.size, page->contents->find_end_offset(file_keys));
    if (page_keys.begin <= IndexKey{inode, file_size.size}) break;
    key.offset = page_keys.begin.offset - 1;
  }
  return file_size;
}

// `keys` is within one file and within the page. Tombstones count only in the gaps between entries.
void append_newer_versions(const PageContents& contents, KeyRange keys, Version fence,
                           std::vector<Version>& versions) {
  const auto append_version = [&](const Version& version) {
    if (version > fence && (versions.empty() || versions.back() != version))
      versions.push_back(version);
  };
  const auto append_tombstones = [&](const KeyRange& gap) {
    for (const Tombstone& tombstone : contents.find_tombstones(gap)) {
      append_version(tombstone.version);
    }
  };
  if (!contents.has_entries(keys)) return append_tombstones(keys);
  for (const IndexEntry& entry : contents.find_entries(keys)) {
    append_version(entry.version);
    append_tombstones({keys.begin, entry.get_keys().begin});
    keys.begin = entry.get_keys().end;
  }
  append_tombstones(keys);
}

}  // namespace

std::vector<KeyRange> list_page_keys(ExtentIndex& index, InodeId inode, const RangeList& ranges,
                                     uint64_t start_offset, size_t max_count) {
  std::vector<KeyRange> key_ranges;
  visit_page_ranges(
      index, inode, ranges, start_offset, [&](const IndexPage& /*page*/, const KeyRange& keys) {
        key_ranges.push_back(keys);
        return key_ranges.size() < max_count ? VisitResult::kSkipPage : VisitResult::kStop;
      });
  return key_ranges;
}

std::optional<std::vector<Version>> find_newer_versions(ExtentIndex& index, InodeId inode,
                                                        const RangeList& ranges, Version fence) {
  const bool is_truncate = ranges.size() == 1 && ranges.get_bounds().end == kMaxFileSize;
  std::vector<Version> versions;
  bool is_complete = true;
  visit_page_ranges(index, inode, ranges, 0, [&](const IndexPage& page, const KeyRange& keys) {
    if (page.descriptor.max_version <= fence) return VisitResult::kSkipPage;
    if (page.contents && is_truncate) {
      for (const IndexEntry& entry : page.contents->find_entries(keys)) {
        if (entry.version > fence) versions.push_back(entry.version);
      }
    } else if (page.contents) {
      append_newer_versions(*page.contents, keys, fence, versions);
    } else if (is_truncate && keys == index.find_page(keys.begin).second) {
      versions.push_back(page.descriptor.max_version);
    } else {
      is_complete = false;
      return VisitResult::kStop;
    }
    if (is_truncate && !versions.empty()) versions = {std::ranges::max(versions)};
    return VisitResult::kContinue;
  });
  if (!is_complete) return std::nullopt;
  std::ranges::sort(versions);
  versions.erase(std::ranges::unique(versions).begin(), versions.end());
  return versions;
}

std::vector<Version> list_newer_tombstones(ExtentIndex& index, InodeId inode,
                                           const RangeList& ranges, Version fence) {
  std::vector<Version> versions;
  visit_page_ranges(index, inode, ranges, 0, [&](const IndexPage& page, const KeyRange& keys) {
    if (page.descriptor.max_version <= fence || !page.contents) return VisitResult::kSkipPage;
    for (const Tombstone& tombstone : page.contents->find_tombstones(keys)) {
      if (tombstone.version > fence) versions.push_back(tombstone.version);
    }
    return VisitResult::kContinue;
  });
  std::ranges::sort(versions);
  versions.erase(std::ranges::unique(versions).begin(), versions.end());
  return versions;
}

Task<Status> load_version_pages(ExtentIndex& index, InodeId inode, const RangeList& ranges) {
  const ByteRange bounds = ranges.get_bounds();
  if (ranges.size() > 1 || bounds.end != kMaxFileSize) {
    return index.load_pages_within_budget(list_page_keys(index, inode, ranges, 0, SIZE_MAX));
  }
  return index.load_pages(
      {make_key_range({inode, bounds.begin}), make_key_range({inode, bounds.end - 1})});
}

std::optional<FileSize> find_loaded_file_size(ExtentIndex& index, InodeId inode) {
  const std::variant<FileSize, IndexKey> result = find_file_size(index, inode);
  const auto* file_size = std::get_if<FileSize>(&result);
  return file_size == nullptr ? std::nullopt : std::optional(*file_size);
}

Task<StatusOr<FileSize>> load_file_size(ExtentIndex& index, InodeId inode,
                                        std::vector<KeyRange> key_ranges) {
  const auto sizes = co_await load_file_sizes(index, {inode}, std::move(key_ranges));
  LDFS_CO_RETURN_IF_ERROR(sizes.status());
  co_return sizes->front();
}

Task<StatusOr<std::vector<FileSize>>> load_file_sizes(ExtentIndex& index,
                                                      std::vector<InodeId> inodes,
                                                      std::vector<KeyRange> key_ranges) {
  for (const InodeId inode : inodes) key_ranges.push_back(make_key_range({inode, kMaxFileSize}));
  while (true) {
    LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages(key_ranges));
    std::vector<FileSize> sizes;
    for (const InodeId inode : inodes) {
      const std::variant<FileSize, IndexKey> result = find_file_size(index, inode);
      if (const auto* file_size = std::get_if<FileSize>(&result)) {
        sizes.push_back(*file_size);
      } else {
        key_ranges.push_back(make_key_range(std::get<IndexKey>(result)));
      }
    }
    if (sizes.size() == inodes.size()) co_return sizes;
  }
}

std::vector<KeyRange> list_key_ranges(std::span<const IndexEntry> entries) {
  std::vector<KeyRange> key_ranges(entries.size());
  std::ranges::transform(entries, key_ranges.begin(), &IndexEntry::get_keys);
  return key_ranges;
}

}  // namespace ldfs::storage
