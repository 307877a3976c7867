#pragma once

#include "client/metadata/manager_channel.h"
#include "client/routing/server_pool.h"

namespace ldfs {

// Looks for new routes while requests are stalled, with one long poll at a time that rotates over
// the servers. It asks the managers only if that does not help. A large cluster's first map also
// comes from a server, which a manager names.
class RoutePoller {
 public:
  RoutePoller(Runtime runtime, const ClientOptions& options, ServerPool& pool,
              ManagerChannel& managers);

  // Polls for a short time, on behalf of a request that has been waiting for `wait_time`. A
  // client that is connected to more than `source_count` servers opens no connection for it.
  void request_polling(Duration wait_time, size_t source_count = SIZE_MAX);
  // Fails if the managers have refused the credential since `start_time`.
  Status check_credential(TimePoint start_time) const {
    return refusal_time_ >= start_time ? refusal_ : OkStatus();
  }

 private:
  Task<> poll_servers();
  std::optional<ServerId> start_next_poll();
  std::optional<ServerId> poll_next_server(bool needs_connection);
  void start_manager_query();
  Task<> query_managers();

  Clock& clock_;
  Duration poll_duration_;
  bool prefers_connected_;
  ServerPool& pool_;
  ManagerChannel& managers_;
  uint64_t rotation_;
  TimePoint polling_deadline_;
  size_t source_count_ = 0;     // The highest of the requests since the last poll.
  Duration unanswered_time_{};  // Spent polling since a server last answered.
  uint64_t seen_reply_count_ = 0;
  TimePoint next_manager_time_ = TimePoint::min();
  Status refusal_;
  TimePoint refusal_time_;
  TaskGroup server_task_;
  TaskGroup manager_task_;
};

}  // namespace ldfs
