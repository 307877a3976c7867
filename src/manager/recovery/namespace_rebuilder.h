#pragma once

#include "manager/recovery/namespace_copy.h"
#include "protocol/recovery_state.h"

namespace ldfs {

struct RebuiltNamespace {
  std::vector<Transaction::Put> contents;
  // Above every inode that the lost managers can have allocated. It is deleted, and new inodes are
  // higher.
  InodeId boundary_inode = 0;
  uint64_t named_count = 0;  // The entries at their paths in the copy.
  uint64_t found_count = 0;  // The entries in `found_directory`.
  std::string found_directory;
};

// Starts from the `values` of a copy, removes the files that `journals` shows to be deleted, and
// puts those that only `journals` has into /lost+found.
StatusOr<RebuiltNamespace> rebuild_namespace(std::optional<CopiedValues> values,
                                             const RecoveryState& journals, Duration now);

}  // namespace ldfs
