#include "ordering/resize_rules.h"

namespace ldfs {

std::optional<uint64_t> select_new_size(ResizeKind kind, uint64_t old_size,
                                        std::span<const uint64_t> proposed_sizes,
                                        const absl::btree_set<uint64_t>& confirmed_sizes) {
  std::optional<uint64_t> new_size;
  for (const uint64_t size : proposed_sizes) {
    const bool changes_nothing =
        includes_call(ResizeKind::kExtend, old_size, size) && includes_call(kind, old_size, size);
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
