// Tells packet loss from a queue. A queue delays all connections to a server alike, but a lost
// packet stops only its own, for a retransmission timeout.
#pragma once

#include <memory>
#include <vector>

#include "transport/connection.h"

namespace ldfs {

// Keeps one keepalive in flight on each of several new connections to a server.
class KeepaliveRace {
 public:
  static constexpr Duration kPollInterval = 10ms;

  KeepaliveRace(size_t connection_count,
                absl::AnyInvocable<std::shared_ptr<Connection>()> open_connection)
      : connection_count_(connection_count), open_connection_(std::move(open_connection)) {}

  // `connection` is a further new one to the server. It can overtake the others, but is not
  // counted. Under heavy loss, they are all too slow to overtake each other.
  void add_uncounted_connection(std::shared_ptr<Connection> connection, TimePoint now) {
    uncounted_lanes_.push_back({std::move(connection), now});
  }
  // Call it in each kPollInterval. Returns how many connections have been overtaken so far.
  size_t poll_connections(TimePoint now);
  size_t count_established_connections() const;

 private:
  struct Lane {
    std::shared_ptr<Connection> connection;
    TimePoint send_time;  // Of the unanswered keepalive or step of the handshake.
    TimePoint previous_send_time = TimePoint::min();
    bool is_overtaken = false;
  };

  void poll_lane(Lane& lane, TimePoint now);

  size_t connection_count_;
  absl::AnyInvocable<std::shared_ptr<Connection>()> open_connection_;
  std::vector<Lane> lanes_;
  std::vector<Lane> uncounted_lanes_;
  TimePoint answered_send_time_ = TimePoint::min();
};

}  // namespace ldfs
