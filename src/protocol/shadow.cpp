#include "protocol/shadow.h"

namespace ldfs {
namespace {

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// A round is `group_count` consecutive stripes, which has one of each group.
uint64_t find_stripe_in_round(const FileLayout& layout, GroupId group, uint64_t round) {
  const uint64_t first_index = round * layout.group_count;
  const GroupId first_group = locate_group(layout, first_index * layout.stripe_size);
  return first_index + ((uint64_t{group} + layout.group_count - first_group) % layout.group_count);
}

}  // namespace

ByteRange Shadow::get_stripe_range(uint64_t stripe_index) const {
  return get_stripe(layout, stripe_index * layout.stripe_size).intersect({0, size});
}

ByteRange Shadow::get_cell_range(uint64_t stripe_index) const {
  const uint64_t begin = stripe_index * divide_rounding_up(layout.stripe_size, data_cell_count);
  return {begin,
          begin + divide_rounding_up(get_stripe_range(stripe_index).size(), data_cell_count)};
}

Status check_shadow(const Shadow& shadow) {
  const FileLayout& layout = shadow.layout;
  if (layout.inode < kEncodableInodeCount && shadow.generation < kEncodingGenerationCount &&
      layout.stripe_size >= kMinStripeSize && layout.stripe_size <= kMaxStripeSize &&
      layout.group_count != 0 && find_code_id(shadow.data_cell_count) &&
      shadow.size <= kMaxFileSize) {
    return OkStatus();
  }
  return make_error(EINVAL,
                    "invalid shadow: inode={} generation={} stripe_size={} group_count={} "
                    "data_cell_count={} size={}",
                    layout.inode, shadow.generation, layout.stripe_size, layout.group_count,
                    shadow.data_cell_count, shadow.size);
}

std::vector<uint64_t> list_group_stripes(const Shadow& shadow, GroupId group) {
  std::vector<uint64_t> indexes;
  for (uint64_t round = 0; round * shadow.layout.group_count < shadow.count_stripes(); ++round) {
    const uint64_t index = find_stripe_in_round(shadow.layout, group, round);
    if (index < shadow.count_stripes()) indexes.push_back(index);
  }
  return indexes;
}

uint64_t count_cell_bytes(const Shadow& shadow, GroupId group) {
  if (shadow.size == 0) return 0;
  const uint64_t last_round = (shadow.count_stripes() - 1) / shadow.layout.group_count;
  const uint64_t last_index = find_stripe_in_round(shadow.layout, group, last_round);
  return (last_round * shadow.get_cell_range(0).size()) +
         (last_index < shadow.count_stripes() ? shadow.get_cell_range(last_index).size() : 0);
}

}  // namespace ldfs
