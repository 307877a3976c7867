#pragma once

#include <map>

#include "client/namespace_client.h"

namespace ldfs {

// Updates the modification times of closed files. A close must work while no manager answers, so an
// update that times out is repeated in the background.
class ModificationMarker {
 public:
  // For a client that is about to end. It outlasts a manager's timeout for a hung etcd member.
  static constexpr Duration kFinalTimeout = 10s;

  ModificationMarker(Clock& clock, NamespaceClient& names)
      : clock_(clock), names_(names), update_finished_(clock) {}

  // As NamespaceClient::mark_modified(). After ETIMEDOUT, the update is pending.
  Task<StatusOr<Attributes>> mark_modified(Capability capability, Duration timeout,
                                           bool clears_set_id = false);
  bool has_pending_updates() const { return !pending_updates_.empty(); }
  // Waits for the pending update of `inode`, or of all inodes. Fails with ETIMEDOUT. Call it before
  // changing attributes that an update would replace.
  Task<Status> wait_for_updates(Duration timeout, std::optional<InodeId> inode = std::nullopt);

 private:
  struct Update {
    Capability capability;
    bool clears_set_id = false;
    uint64_t request_count = 0;
  };

  Task<> send_pending_updates();

  Clock& clock_;
  NamespaceClient& names_;
  std::map<InodeId, Update> pending_updates_;
  Condition update_finished_;
  TaskGroup tasks_;
};

}  // namespace ldfs
