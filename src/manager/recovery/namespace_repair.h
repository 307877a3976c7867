// After `ldfs manager recover`, the namespace can be older than the servers' data. That command
// leaves in etcd what the servers know, and the next leader reconciles the two.
#pragma once

#include <vector>

#include "namespace/namespace_store.h"
#include "protocol/recovery_state.h"
#include "runtime/clock.h"
#include "runtime/key_value_store.h"

namespace ldfs {

// Each recovery skips this many inode numbers.
inline constexpr InodeId kRecoveryInodeMargin = InodeId{1} << 28U;

// Returns the keys for repair_namespace(). New inodes will be above `boundary_inode`.
std::vector<Transaction::Put> encode_namespace_repair(const RecoveryState& journals,
                                                      InodeId boundary_inode,
                                                      std::vector<ServerId> omitted_servers);
// Returns the servers that the recovery has proceeded without, while `store` has those keys.
Task<StatusOr<std::vector<ServerId>>> read_omitted_servers(KeyValueStore& store);

// Returns whether `store` has those keys.
Task<StatusOr<bool>> has_pending_repair(KeyValueStore& store);

// Notes that the namespace lacks acknowledged changes. The next repair_namespace() then takes no
// file for clean.
Task<Status> record_lost_changes(KeyValueStore& store);

// If `store` has those keys, it removes the files that the servers have deleted, puts
// those that only the servers know into /lost+found, and deletes all other inodes below the
// boundary. It must succeed before the leader takes requests, and before it sends deletions to the
// servers. A later call continues an interrupted one.
Task<Status> repair_namespace(Clock& clock, KeyValueStore& store, NamespaceStore& names);

}  // namespace ldfs
