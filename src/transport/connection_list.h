#pragma once

#include <list>
#include <memory>

#include "transport/connection_quota.h"

namespace ldfs {

// Keeps the accepted connections of one event loop until they close, within a ConnectionQuota.
class ConnectionList {
 public:
  using FrameHandler = absl::AnyInvocable<void(const std::shared_ptr<Connection>&, Frame)>;

  ConnectionList(uint64_t max_client_count, FrameHandler on_frame)
      : ConnectionList(std::make_shared<ConnectionQuota>(max_client_count), std::move(on_frame)) {}
  ConnectionList(std::shared_ptr<ConnectionQuota> quota, FrameHandler on_frame)
      : quota_(std::move(quota)), on_frame_(std::move(on_frame)) {}
  ConnectionList(const ConnectionList&) = delete;
  ConnectionList& operator=(const ConnectionList&) = delete;
  // Each connection is closed before the list drops it, so any thread may have the last reference.
  ~ConnectionList() {
    for (const Entry& entry : entries_) entry.connection->close();
  }

  void add_connection(std::shared_ptr<Connection> connection) {
    std::optional<ConnectionQuota::Permit> permit = quota_->admit_connection(*connection);
    if (!permit) return;
    const auto entry = entries_.insert(entries_.end(), {std::move(connection), *std::move(permit)});
    entry->connection->set_handlers(
        {.on_message = [this,
                        entry](Frame frame) { on_frame_(entry->connection, std::move(frame)); },
         .on_close =
             [this, entry](const Status& /*error*/) {
               entry->connection->close();
               entries_.erase(entry);
             }});
  }

  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    std::shared_ptr<Connection> connection;
    ConnectionQuota::Permit permit;
  };

  std::shared_ptr<ConnectionQuota> quota_;
  FrameHandler on_frame_;
  std::list<Entry> entries_;
};

}  // namespace ldfs
