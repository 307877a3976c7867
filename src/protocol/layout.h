// The mapping from file offsets to groups, and from groups to shards. It is part of the stored
// format.
#pragma once

#include "common/types.h"

namespace ldfs {

// How a file's stripes map to groups. It never changes.
struct FileLayout {
  static constexpr bool kHasFixedLayout = true;

  InodeId inode = 0;
  uint32_t stripe_size = kDefaultStripeSize;
  uint32_t group_count = 0;

  bool operator==(const FileLayout&) const = default;
};

// Returns the group that stores the byte at `offset`.
GroupId locate_group(const FileLayout& layout, uint64_t offset);
// Returns the index of the shard that stores `group` on a disk with `shard_count` shards.
uint32_t locate_shard(GroupId group, uint32_t shard_count);
// Returns the stripe that contains `offset`.
ByteRange get_stripe(const FileLayout& layout, uint64_t offset);
// Returns the part of `range` that lies in the stripe of `range.begin`.
ByteRange get_first_piece(const FileLayout& layout, ByteRange range);

}  // namespace ldfs
