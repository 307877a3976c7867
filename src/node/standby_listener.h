#pragma once

#include "manager/manager_options.h"
#include "protocol/request_outcome.h"
#include "transport/acceptor.h"
#include "transport/connection_list.h"

namespace ldfs {

// Listens on a manager's address while its etcd member is not ready, and refuses every request with
// the reason. Clients then try the next manager, and `ldfs status` shows the reason.
class StandbyListener {
 public:
  // Does nothing if it cannot listen: the manager reports that when it starts.
  StandbyListener(Runtime runtime, const ManagerOptions& options,
                  std::function<std::string()> get_reason)
      : connections_(
            options.max_client_connections,
            [get_reason = std::move(get_reason)](const auto& connection, const Frame& frame) {
              connection->send_error(frame.request_id,
                                     make_outcome_status(RequestOutcome::kUnknown, get_reason()));
            }),
        acceptor_(
            Acceptor::listen(runtime, {options.listen_address, options.cluster_key},
                             std::bind_front(&ConnectionList::add_connection, &connections_))) {}

 private:
  ConnectionList connections_;
  StatusOr<std::unique_ptr<Acceptor>> acceptor_;
};

}  // namespace ldfs
