#pragma once

#include <list>

#include "transport/connection_quota.h"

namespace ldfs {

// Keeps the accepted connections of one event loop until they close, within a ConnectionQuota.
class ConnectionList {
 public:
  using FrameHandler = absl::AnyInvocable<void(const std::shared_ptr<Connection>&, const Frame&)>;

  ConnectionList(uint64_t max_client_count, FrameHandler on_frame)
      : quota_(max_client_count), on_frame_(std::move(on_frame)) {}

  void add_connection(std::shared_ptr<Connection> connection) {
    std::optional<ConnectionQuota::Permit> permit = quota_.admit_connection(*connection);
    if (!permit) return;
    const auto entry = entries_.insert(entries_.end(), {std::move(connection), *std::move(permit)});
    entry->connection->set_handlers(
        {.on_message = [this, entry](const Frame& frame) { on_frame_(entry->connection, frame); },
         .on_close = [this, entry](const Status& /*error*/) { entries_.erase(entry); }});
  }

  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    std::shared_ptr<Connection> connection;
    ConnectionQuota::Permit permit;
  };

  ConnectionQuota quota_;
  FrameHandler on_frame_;
  std::list<Entry> entries_;
};

}  // namespace ldfs
