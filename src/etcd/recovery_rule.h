// When an etcd member may start. In each function, `reports` has the local launcher's report first,
// and then those of the peers that answered.
#pragma once

#include <span>

#include "etcd/launcher_messages.h"

namespace ldfs::etcd {

// Returns the name of the manager whose log has every committed entry, or the reason to wait.
StatusOr<std::string> choose_recovery_source(std::span<const LauncherReport> reports);

// Fails unless every later recovery will wait for the local manager, as it must for a voter.
Status check_may_join(std::span<const LauncherReport> reports);

// Fails if a manager has not answered, unless all that did answer have it marked as removed.
Status check_all_present(std::span<const LauncherReport> reports);

}  // namespace ldfs::etcd
