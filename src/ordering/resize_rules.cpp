#include "ordering/resize_rules.h"

#include <algorithm>

namespace ldfs {

std::optional<uint64_t> select_new_size(ResizeKind kind, uint64_t old_size,
                                        std::span<const uint64_t> proposed_sizes,
                                        const absl::btree_set<uint64_t>& confirmed_sizes) {
  // A truncate to the old size would undo a merged one to a higher size, so it is then a change.
  const bool may_keep_size =
      kind != ResizeKind::kTruncate ||
      std::ranges::all_of(proposed_sizes, [&](uint64_t size) { return size <= old_size; });
  std::optional<uint64_t> new_size;
  for (const uint64_t size : proposed_sizes) {
    const bool changes_nothing =
        may_keep_size && size <= old_size && includes_call(kind, old_size, size);
    const uint64_t candidate = changes_nothing ? old_size : size;
    if (changes_nothing || confirmed_sizes.contains(size)) {
      if (!new_size || includes_call(kind, candidate, *new_size)) new_size = candidate;
    } else if (kind == ResizeKind::kAppend) {
      break;  // The later records would follow a hole.
    }
  }
  return new_size;
}

}  // namespace ldfs
