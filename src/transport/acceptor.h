#pragma once

#include "transport/connection.h"

namespace ldfs {

struct AcceptorOptions {
  std::string address;
  ClusterKey cluster_key;
  // The limit on the reserved frames of peers other than Role::kServer. Past it their connections
  // wait in arrival order, unread, and get keepalives.
  uint64_t request_memory_bytes = 128 * kMiB;
};

// Listens, authenticates, and hands over each connection. Frames that are read after the peer has
// closed the connection are dropped.
class Acceptor {
 public:
  // The handler keeps the connection and sets its handlers.
  using AcceptHandler = absl::AnyInvocable<void(std::shared_ptr<Connection>)>;

  static StatusOr<std::unique_ptr<Acceptor>> listen(Runtime runtime, AcceptorOptions options,
                                                    AcceptHandler on_accept);

  // Whether a connection is waiting for request memory.
  bool is_memory_exhausted() const;
};

}  // namespace ldfs
