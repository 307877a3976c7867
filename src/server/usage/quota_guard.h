#pragma once

#include <absl/container/btree_set.h>

#include "protocol/usage_messages.h"

namespace ldfs {

// Refuses the writes of users and directories that have reached their byte limits, according to the
// last list that a manager has sent.
class QuotaGuard {
 public:
  bool admit_write(const Capability& capability) {
    return blocked_.empty() || admit_listed_write(capability);
  }
  // Returns some of the files that it has refused since the last call.
  std::vector<InodeId> replace_list(BlockedWriters blocked);

 private:
  bool admit_listed_write(const Capability& capability);
  bool is_blocked(const Capability& capability) const;

  BlockedWriters blocked_;
  absl::btree_set<InodeId> refused_files_;
};

}  // namespace ldfs
