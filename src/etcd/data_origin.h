#pragma once

#include "etcd/raft_log.h"

namespace ldfs::etcd {

// Ranks a member's data against that of another raft cluster. Their logs are not comparable,
// because a forced start raises the term of outdated data too.
struct DataOrigin {
  uint64_t start_id = 0;  // Random for each forced start. A learner takes that of its source.
  uint64_t ballot = 0;    // The last one that a server quorum has accepted for this data.
  // False from a forced start until a server quorum has accepted its data.
  bool is_confirmed = true;
  // Unless `is_confirmed`: the end of the log when it last was. No later entry was acknowledged.
  LogPosition confirmed_end;

  bool operator==(const DataOrigin&) const = default;
};

}  // namespace ldfs::etcd
