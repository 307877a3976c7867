#include "protocol/layout.h"

namespace ldfs {

uint32_t compute_stripe_bound(const FileLayout& layout, uint64_t end_offset) {
  for (const uint32_t bound : {1U, 64U}) {
    if (layout.has_stripe_bound && end_offset <= uint64_t{bound} * layout.stripe_size)
      return std::min(bound, layout.group_count);
  }
  return layout.group_count;
}

// The first `group_count` stripes are all in different groups.
std::vector<GroupId> list_other_groups(const FileLayout& layout, uint32_t stripe_bound) {
  std::vector<GroupId> groups;
  for (uint64_t stripe = 1; stripe < stripe_bound; ++stripe)
    groups.push_back(locate_group(layout, stripe * layout.stripe_size));
  return groups;
}

// The sum of the digits in base `shard_count`. Unlike a remainder it also spreads groups with a
// regular stride, as one server has them; unlike a hash it spreads consecutive groups exactly.
uint32_t locate_shard(GroupId group, uint32_t shard_count) {
  if (shard_count <= 1) return 0;
  uint32_t digit_sum = 0;
  for (; group != 0; group /= shard_count) digit_sum += group % shard_count;
  return digit_sum % shard_count;
}

ByteRange get_stripe(const FileLayout& layout, uint64_t offset) {
  const uint64_t begin = offset - (offset % layout.stripe_size);
  return {begin, begin + layout.stripe_size};
}

ByteRange get_first_piece(const FileLayout& layout, ByteRange range) {
  const uint64_t stripe_remainder = layout.stripe_size - (range.begin % layout.stripe_size);
  return {range.begin, range.begin + std::min(range.size(), stripe_remainder)};
}

}  // namespace ldfs
