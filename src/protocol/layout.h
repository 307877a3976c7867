// The mapping from file offsets to groups, and from groups to shards. It is part of the stored
// format.
#pragma once

#include <vector>

#include "common/hash.h"
#include "common/types.h"

namespace ldfs {

// How a file's stripes map to groups. It never changes.
struct FileLayout {
  static constexpr bool kHasFixedLayout = true;

  InodeId inode = 0;
  uint32_t stripe_size = kDefaultStripeSize;
  uint32_t group_count = 0;
  bool has_stripe_bound = false;  // False for the files of releases before 0.5.0.

  bool operator==(const FileLayout&) const = default;
};

// Returns the group that stores the byte at `offset`.
inline GroupId locate_group(const FileLayout& layout, uint64_t offset) {
  const uint64_t stripe = offset / layout.stripe_size;
  const uint64_t rotation =
      mix_bits(mix_bits(layout.inode) + (stripe / layout.group_count)) % layout.group_count;
  return static_cast<GroupId>((stripe + rotation) % layout.group_count);
}
// Returns the group of the first stripe, which coordinates the file's transactions.
inline GroupId locate_home_group(const FileLayout& layout) { return locate_group(layout, 0); }
// A file's *stripe bound* is a count of leading stripes, whose groups are the only ones with data
// of the file: 1, 64 or `group_count`, which means all. The home group stores it, and a client
// raises it before it writes past it. Returns the lowest bound that permits data up to
// `end_offset`.
uint32_t compute_stripe_bound(const FileLayout& layout, uint64_t end_offset);
// Returns the groups below `stripe_bound`, without the home group.
std::vector<GroupId> list_other_groups(const FileLayout& layout, uint32_t stripe_bound);
// Returns the index of the shard that stores `group` on a disk with `shard_count` shards.
uint32_t locate_shard(GroupId group, uint32_t shard_count);
// Returns the stripe that contains `offset`.
ByteRange get_stripe(const FileLayout& layout, uint64_t offset);
// Returns the part of `range` that lies in the stripe of `range.begin`.
ByteRange get_first_piece(const FileLayout& layout, ByteRange range);

}  // namespace ldfs
