#include "storage/index/index_queries.h"

#include <variant>

namespace ldfs::storage {
namespace {

// Returns the file's size, or a key whose page must be loaded first.
std::variant<FileSize, IndexKey> find_file_size(const ExtentIndex& index, InodeId inode) {
  const KeyRange file_keys = make_key_range(inode, {0, kMaxFileSize + 1});
  FileSize file_size;
  for (IndexKey key{inode, kMaxFileSize}; !index.empty();) {
    const auto [page, page_keys] = index.find_page(key);
    if (!page->contents) return key;
    const auto tombstones = page->contents->find_tombstones(file_keys);
    if (!tombstones.empty() && tombstones.back().version > file_size.newest_tombstone) {
      file_size = {tombstones.back().key.offset, tombstones.back().version};
    }
    const auto entries = page->contents->find_entries(file_keys);
    if (!entries.empty()) file_size.size = std::max(file_size.size, entries.back().range.end);
    if (page_keys.begin <= IndexKey{inode, file_size.size}) break;
    key.offset = page_keys.begin.offset - 1;
  }
  return file_size;
}

// `keys` is within one file and within the page. Tombstones count only in the gaps between entries.
void append_newer_versions(const PageContents& contents, KeyRange keys, Version fence,
                           std::vector<Version>& versions) {
  const auto append_tombstones = [&](const KeyRange& gap) {
    for (const Tombstone& tombstone : contents.find_tombstones(gap)) {
      if (tombstone.version > fence) versions.push_back(tombstone.version);
    }
  };
  for (const IndexEntry& entry : contents.find_entries(keys)) {
    if (entry.version > fence) versions.push_back(entry.version);
    append_tombstones({keys.begin, entry.get_keys().begin});
    keys.begin = entry.get_keys().end;
  }
  append_tombstones(keys);
}

}  // namespace

std::optional<std::vector<Version>> find_newer_versions(ExtentIndex& index, InodeId inode,
                                                        ByteRange range, Version fence) {
  const KeyRange keys = make_key_range(inode, range);
  std::vector<Version> versions;
  bool is_complete = true;
  index.visit_pages(keys, [&](const PagePointer& page, const KeyRange& page_keys) {
    if (page->descriptor.max_version <= fence) return;
    if (page->contents) {
      append_newer_versions(*page->contents, keys.intersect(page_keys), fence, versions);
    } else if (range.end == kMaxFileSize && keys.contains(page_keys)) {
      versions.push_back(page->descriptor.max_version);
    } else {
      is_complete = false;
    }
    if (range.end == kMaxFileSize && !versions.empty()) versions = {std::ranges::max(versions)};
  });
  if (!is_complete) return std::nullopt;
  std::ranges::sort(versions);
  versions.erase(std::ranges::unique(versions).begin(), versions.end());
  return versions;
}

Task<Status> load_version_pages(ExtentIndex& index, InodeId inode, ByteRange range) {
  if (range.end != kMaxFileSize) return index.load_pages({make_key_range(inode, range)});
  return index.load_pages(
      {make_key_range({inode, range.begin}), make_key_range({inode, range.end - 1})});
}

Task<StatusOr<FileSize>> load_file_size(ExtentIndex& index, InodeId inode, KeyRange other_keys) {
  std::vector<KeyRange> key_ranges = {other_keys, make_key_range({inode, kMaxFileSize})};
  while (true) {
    LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages(key_ranges));
    const std::variant<FileSize, IndexKey> result = find_file_size(index, inode);
    if (const auto* file_size = std::get_if<FileSize>(&result)) co_return *file_size;
    key_ranges.push_back(make_key_range(std::get<IndexKey>(result)));
  }
}

std::vector<IndexEntry> list_entries(ExtentIndex& index, const KeyRange& keys) {
  std::vector<IndexEntry> entries;
  index.visit_pages(keys, [&](const PagePointer& page, const KeyRange& /*page_keys*/) {
    for (const IndexEntry& entry : page->contents->find_entries(keys)) {
      entries.push_back(entry.clip(keys));
    }
  });
  return entries;
}

std::vector<KeyRange> list_key_ranges(std::span<const IndexEntry> entries) {
  std::vector<KeyRange> key_ranges(entries.size());
  std::ranges::transform(entries, key_ranges.begin(), &IndexEntry::get_keys);
  return key_ranges;
}

}  // namespace ldfs::storage
