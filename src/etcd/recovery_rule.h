// When an etcd member may start. In each function, `reports` has the local launcher's report first,
// and then those of the peers that answered.
#pragma once

#include <span>

#include "etcd/launcher_messages.h"

namespace ldfs::etcd {

// Returns the name of an undamaged manager whose log has every committed entry, or the reason to
// wait.
StatusOr<std::string> choose_recovery_source(std::span<const LauncherReport> reports);

// Fails if an undamaged manager has data of another raft cluster that is newer than that of the
// running manager `name`. Then `name` must stop, and no manager may replace its own data with it.
Status check_not_outranked(std::span<const LauncherReport> reports, const std::string& name);

// Fails unless every later recovery will wait for the local manager, as it must for a voter.
Status check_may_join(std::span<const LauncherReport> reports);

// Fails unless the manager `name`, which is to be joined, lists `launcher_address`. Otherwise the
// previous host of a replaced manager would remove the member of its successor, which has the same
// name.
Status check_address_is_listed(std::span<const LauncherReport> reports, const std::string& name,
                               const std::string& launcher_address);

// Returns whether a member that has lost its quorum can regain one only by a recovery, and every
// manager that the recovery needs is present.
bool should_stop_for_recovery(std::span<const LauncherReport> reports);

// Returns whether all managers, the removed ones included, have answered, and none of them votes
// in another raft cluster than the first.
bool is_only_cluster(std::span<const LauncherReport> reports);

}  // namespace ldfs::etcd
