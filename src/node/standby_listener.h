#pragma once

#include <functional>
#include <optional>

#include "manager/journal/namespace_voter.h"
#include "manager/manager_options.h"
#include "transport/acceptor.h"
#include "transport/connection_list.h"

namespace ldfs {

// Listens on a manager's address while its etcd member is not ready, and refuses requests with the
// reason. Clients then try the next manager, and `ldfs status` shows the reason.
//
// After a restart of all managers, the leader needs every cache. So it may read this one.
class StandbyListener {
 public:
  // Does nothing if it cannot listen: the manager reports that when it starts. `cache` may be null.
  StandbyListener(Runtime runtime, const ManagerOptions& options, NamespaceCache* cache,
                  std::function<std::string()> get_reason);

 private:
  void handle_frame(const std::shared_ptr<Connection>& connection, const Frame& frame);
  template <typename Request>
  bool try_serve(const std::shared_ptr<Connection>& connection, const Frame& frame);
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_voter(Request request);

  std::function<std::string()> get_reason_;
  std::optional<NamespaceVoter> voter_;  // It never votes.
  TaskGroup tasks_;
  ConnectionList connections_;
  StatusOr<std::unique_ptr<Acceptor>> acceptor_;
};

}  // namespace ldfs
