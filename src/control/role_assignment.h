#pragma once

#include <optional>

#include "common/types.h"

namespace ldfs {

// How a group deviates from its target while the cluster is busy. It exists only in the leader's
// memory.
struct RoleAssignment {
  struct Substitution {
    ServerId relieved_server = 0;  // A target, which is only a holder meanwhile.
    ServerId substitute = 0;
  };

  std::optional<ServerId> primary;
  std::optional<Substitution> substitution;
  // Whether a substitute, or a relieved server that has returned, waits with its backfill.
  bool defers_backfill = false;
  bool has_moved_membership = false;  // Even if it has returned, until it is copied.
  bool is_pending = false;            // The planner has not carried it out yet.

  bool is_relieved(ServerId server) const {
    return substitution && substitution->relieved_server == server;
  }
  bool is_substitute(ServerId server) const {
    return substitution && substitution->substitute == server;
  }
};

}  // namespace ldfs
