#pragma once

#include <map>

#include "protocol/namespace_messages.h"
#include "server/server_context.h"
#include "server/session.h"

namespace ldfs {

// Keeps the MarkModifiedRequests of clients that end while no manager answers, and repeats them
// until one does. They are only in memory.
class ModificationForwarder {
 public:
  explicit ModificationForwarder(ServerContext& context) : context_(context) {}

  // Fails with EACCES without a write capability, and with ENOSPC if too many are pending.
  Status add_request(Session& session, MarkModifiedRequest request);

 private:
  struct PendingRequest {
    MarkModifiedRequest request;
    TimePoint close_time;
  };

  Task<> send_requests();
  void store_request(const PendingRequest& pending);

  ServerContext& context_;
  std::map<InodeId, PendingRequest> requests_;
  TaskGroup tasks_;
};

}  // namespace ldfs
