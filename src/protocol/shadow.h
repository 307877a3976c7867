// The mapping from a shadow's stripes to cells. It is part of the stored format; see
// docs/internals/parity.md.
#pragma once

#include <vector>

#include "common/shadow_inode.h"
#include "protocol/code_table.h"
#include "protocol/layout.h"

namespace ldfs {

// An immutable, encoded version of the bytes [0, size) of a file. Each stripe is one codeword of
// `data_cell_count` + kParityCellCount cells. The deletion of the file also deletes its shadows.
struct Shadow {
  static constexpr bool kHasFixedLayout = true;

  FileLayout layout;        // Of the file.
  uint32_t generation = 0;  // The encoding generation. No two shadows of a file have the same.
  uint32_t data_cell_count = 0;
  uint64_t size = 0;

  bool operator==(const Shadow&) const = default;
  InodeId get_inode() const { return make_shadow_inode(layout.inode, generation); }
  uint32_t get_cell_count() const { return data_cell_count + kParityCellCount; }
  uint64_t count_stripes() const { return (size + layout.stripe_size - 1) / layout.stripe_size; }
  // Returns the bytes of the file in the stripe with `stripe_index`. The last stripe may be short.
  ByteRange get_stripe_range(uint64_t stripe_index) const;
  // Returns the offsets, in the shadow's inode, of the stripe's cell at each position.
  ByteRange get_cell_range(uint64_t stripe_index) const;
};

// Fails with EINVAL unless the fields are within their limits. The other functions require that.
Status check_shadow(const Shadow& shadow);
// Returns the ascending indexes of the stripes that belong to the file's `group`.
std::vector<uint64_t> list_group_stripes(const Shadow& shadow, GroupId group);
// Returns the size of those stripes' cells at one position.
uint64_t count_cell_bytes(const Shadow& shadow, GroupId group);

}  // namespace ldfs
