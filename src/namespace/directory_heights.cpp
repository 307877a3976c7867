#include "namespace/directory_heights.h"

#include "protocol/namespace_messages.h"

namespace ldfs {
namespace {

void add_subdirectory(HeightCounts& counts, size_t height) {
  counts.resize(std::max(counts.size(), height + 1));
  ++counts[height];
}

// A subdirectory from before release 0.3.0 may not have been counted.
void remove_subdirectory(HeightCounts& counts, size_t height) {
  if (height < counts.size() && counts[height] > 0) --counts[height];
  while (!counts.empty() && counts.back() == 0) counts.pop_back();
}

}  // namespace

StatusOr<size_t> read_height(NamespaceView& view, InodeId directory) {
  const auto counts = read_record<HeightCounts>(view, make_key(KeyKind::kHeights, directory));
  LDFS_RETURN_IF_ERROR(counts.status());
  return counts->value.size();
}

Status update_heights(NamespaceView& view, InodeId parent, std::optional<size_t> old_height,
                      std::optional<size_t> new_height) {
  for (size_t level = 0; level < kMaxDirectoryDepth && parent > kRootInode; ++level) {
    const std::string key = make_key(KeyKind::kHeights, parent);
    auto stored = read_record<HeightCounts>(view, key);
    LDFS_RETURN_IF_ERROR(stored.status());
    HeightCounts& counts = stored->value;
    const size_t previous_height = counts.size();
    if (old_height) remove_subdirectory(counts, *old_height);
    if (new_height) add_subdirectory(counts, *new_height);
    if (counts.empty()) {
      view.remove_key(key);
    } else {
      view.put_key(key, encode_record(counts));
    }
    if (counts.size() == previous_height) break;
    old_height = previous_height;
    new_height = counts.size();
    const auto directory = read_record<InodeRecord>(view, make_key(KeyKind::kInode, parent));
    LDFS_RETURN_IF_ERROR(directory.status());
    parent = directory->value.first_link.parent;
  }
  return OkStatus();
}

std::vector<Transaction::Put> encode_heights(const std::map<InodeId, InodeId>& parents) {
  std::map<InodeId, size_t> heights;
  for (const auto& [directory, parent] : parents) {
    size_t height = 1;
    for (InodeId ancestor = parent; parents.contains(ancestor) && heights[ancestor] < height;
         ancestor = parents.at(ancestor)) {
      heights[ancestor] = height;
      height = std::min(height + 1, kMaxDirectoryDepth);
    }
  }
  std::map<InodeId, HeightCounts> counts;
  for (const auto& [directory, parent] : parents) {
    if (parent > kRootInode) add_subdirectory(counts[parent], heights[directory]);
  }
  std::vector<Transaction::Put> puts;
  puts.reserve(counts.size());
  for (const auto& [directory, value] : counts) {
    puts.push_back({make_key(KeyKind::kHeights, directory), encode_record(value)});
  }
  return puts;
}

}  // namespace ldfs
