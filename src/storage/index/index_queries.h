// Lookups in an extent index that read no payload. Those that Store also has follow its contract.
#pragma once

#include "storage/index/extent_index.h"

namespace ldfs::storage {

std::optional<std::vector<Version>> find_newer_versions(ExtentIndex& index, InodeId inode,
                                                        ByteRange range, Version fence);
// Loads the pages that find_newer_versions() needs.
Task<Status> load_version_pages(ExtentIndex& index, InodeId inode, ByteRange range);

// On success the pages of `other_keys` are loaded too, until the caller next suspends.
Task<StatusOr<FileSize>> load_file_size(ExtentIndex& index, InodeId inode, KeyRange other_keys);

// Returns the entries clipped to `keys`, whose pages are loaded.
std::vector<IndexEntry> list_entries(ExtentIndex& index, const KeyRange& keys);

// Returns the key range of each of `entries`.
std::vector<KeyRange> list_key_ranges(std::span<const IndexEntry> entries);

}  // namespace ldfs::storage
