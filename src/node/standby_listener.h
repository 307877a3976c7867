#pragma once

#include <list>

#include "transport/acceptor.h"

namespace ldfs {

// Listens on a manager's address while its etcd member is not ready, and refuses every request with
// EAGAIN and the reason. Clients then try the next manager, and `ldfs status` shows the reason.
class StandbyListener {
 public:
  // Does nothing if it cannot listen: the manager reports that when it starts.
  StandbyListener(Runtime runtime, AcceptorOptions options,
                  std::function<std::string()> get_reason);

 private:
  void accept_connection(std::shared_ptr<Connection> connection);

  std::function<std::string()> get_reason_;
  std::list<std::shared_ptr<Connection>> connections_;
  StatusOr<std::unique_ptr<Acceptor>> acceptor_;
};

}  // namespace ldfs
