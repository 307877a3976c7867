#pragma once

#include <map>

#include "client/metadata/namespace_client.h"

namespace ldfs {

class Router;

// Updates the modification times of closed files. A close must work while no manager answers, so an
// update that times out is repeated in the background.
class ModificationMarker {
 public:
  // For a client that is about to end. It outlasts a manager's timeout for a hung etcd member.
  static constexpr Duration kFinalTimeout = 10s;
  static constexpr Duration kForwardingTimeout = 4s;

  ModificationMarker(Clock& clock, NamespaceClient& names, Router& router)
      : clock_(clock), names_(names), router_(router), update_finished_(clock) {}

  // As NamespaceClient::mark_modified(). After ETIMEDOUT, the update is pending.
  Task<StatusOr<Attributes>> mark_modified(Capability capability, Duration timeout,
                                           bool clears_set_id = false);
  bool has_pending_updates() const { return !pending_updates_.empty(); }
  // Waits for the pending update of `inode`, or of all inodes. Fails with ETIMEDOUT. Call it before
  // changing attributes that an update would replace.
  Task<Status> wait_for_updates(Duration timeout, std::optional<InodeId> inode = std::nullopt);
  // For a client that ends. Waits for all updates, and after `timeout` passes them to servers,
  // which takes up to kForwardingTimeout. Those that no server takes remain pending.
  Task<Status> finish_updates(Duration timeout);

 private:
  struct Update {
    Capability capability;
    bool clears_set_id = false;
    uint64_t request_count = 0;
    TimePoint close_time;
  };

  Task<> send_pending_updates();
  Task<Status> send_to_server(Update update);

  Clock& clock_;
  NamespaceClient& names_;
  Router& router_;
  std::map<InodeId, Update> pending_updates_;
  Condition update_finished_;
  TaskGroup tasks_;
};

}  // namespace ldfs
