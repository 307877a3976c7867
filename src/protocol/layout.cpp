#include "protocol/layout.h"

#include "common/hash.h"

namespace ldfs {

GroupId locate_group(const FileLayout& layout, uint64_t offset) {
  const uint64_t stripe = offset / layout.stripe_size;
  const uint64_t rotation =
      mix_bits(mix_bits(layout.inode) + (stripe / layout.group_count)) % layout.group_count;
  return static_cast<GroupId>((stripe + rotation) % layout.group_count);
}

ByteRange get_first_piece(const FileLayout& layout, ByteRange range) {
  const uint64_t stripe_remainder = layout.stripe_size - (range.begin % layout.stripe_size);
  return {range.begin, range.begin + std::min(range.size(), stripe_remainder)};
}

}  // namespace ldfs
