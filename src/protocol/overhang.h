// An appended record is stored whole by the group of the stripe in which it starts. The part past
// the end of that stripe is its *overhang*. Readers do not see it; any appender copies it to the
// next stripe and then removes it. So a record stays whole even if its writer dies.
#pragma once

#include "common/record.h"
#include "protocol/credential.h"

namespace ldfs {

// Returns what `group`, which has `file_size`, adds to the size of the file. It is below
// `file_size.size` only if it is the start of an overhang.
uint64_t get_visible_size(const FileLayout& layout, GroupId group, const FileSize& file_size);

// Hides an overhang from the client that copies it, which may lack the right to read the file.
struct OverhangSeal {
  uint64_t nonce = 0;
  Key signature{};
};

// Both replace `payload`, the overhang at `offset`. Unsealing fails with EACCES on any other bytes.
OverhangSeal seal_overhang(const ClusterKey& cluster_key, InodeId inode, uint64_t offset,
                           uint64_t nonce, Payload& payload);
Status unseal_overhang(const ClusterKey& cluster_key, InodeId inode, uint64_t offset,
                       const OverhangSeal& seal, Payload& payload);

}  // namespace ldfs
