// A manager's connection to one server: heartbeats, map updates and other requests.
#pragma once

#include <array>

#include "protocol/control_messages.h"
#include "protocol/recovery_messages.h"
#include "transport/connection.h"

namespace ldfs {

class ServerLink {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual Ballot get_ballot() const = 0;
    virtual void handle_positions(ServerId server, DiskReport report, TimePoint request_time) = 0;
    virtual void handle_heartbeat(ServerId server, HeartbeatReply heartbeat) = 0;
    virtual void handle_map_reply(ServerId server) = 0;
    // The server refuses connections, has not registered, or was silent for too long.
    virtual void handle_failure(ServerId server, const Status& error) = 0;
  };

  ServerLink(Runtime runtime, const Credential& credential, ServerId server, Observer& observer)
      : runtime_(runtime), credential_(credential), server_(server), observer_(observer) {}
  ServerLink(const ServerLink&) = delete;
  ServerLink& operator=(const ServerLink&) = delete;
  ~ServerLink() { close_connection(); }

  // Call it before any other method.
  void set_address(const std::string& address);
  // Abandons the connection with its requests, and sends a heartbeat on a new one.
  void reconnect();
  // Sends a heartbeat now, or right after the outstanding one. Returns its sequence number.
  uint64_t request_heartbeat();
  // Whether that heartbeat or a later one has been answered or has failed.
  bool has_finished_heartbeat(uint64_t sequence) const { return finished_sequence_ >= sequence; }

  // Call it once in each heartbeat interval. Silence is counted in these calls and not in time, so
  // that a pause of the manager does not count against the server.
  // A heartbeat fails after `timeout_ticks` without a sign of life, and after `max_ticks` in all.
  void handle_tick(uint32_t timeout_ticks, uint32_t max_ticks);
  // How many ticks the outstanding heartbeat has taken, or the last one if none is outstanding.
  uint32_t get_heartbeat_ticks() const { return heartbeat_ticks_; }
  uint32_t get_silent_ticks() const { return silent_ticks_; }
  void record_sign_of_life() { silent_ticks_ = 0; }
  // For a late heartbeat, which may be queued behind a map update or a lost packet. Sends a
  // keepalive on each probe connection. Returns whether a previous one was answered, which is a
  // sign of life.
  bool probe_server();

  bool is_map_update_outstanding() const { return map_update_ticks_.has_value(); }
  // What the last reply to an update on this connection has confirmed.
  Revision get_map_revision() const { return map_revision_; }
  // No other update may be outstanding. If it concerns the server's groups, a heartbeat follows.
  void send_map_update(const UpdateMapRequest& request);
  // How many ticks the outstanding map update has taken.
  uint32_t get_map_update_ticks() const { return map_update_ticks_.value_or(0); }

  // Returns a further connection to the server.
  std::shared_ptr<Connection> open_connection(Connection::Handlers handlers);
  // Fails as soon as the server is found to be down.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(Request request, Duration timeout) {
    return connection_->call(std::move(request), timeout);
  }

 private:
  struct Probe {
    std::shared_ptr<Connection> connection;
    std::optional<TimePoint> send_time;  // Of the unanswered keepalive.
  };

  // The time in a heartbeat's reply.
  struct ClockReading {
    ServerTime server_time;
    TimePoint arrival_time;
  };

  bool is_heartbeat_outstanding() const { return finished_sequence_ < sent_sequence_; }
  void close_connection();
  void send_heartbeat();
  HeartbeatRequest make_heartbeat(const ClockReading& reading) const;
  void record_clock_reading(const ServerTime& server_time);
  void handle_reply(StatusOr<HeartbeatReply> reply);
  void finish_heartbeat(StatusOr<HeartbeatReply> result);

  Runtime runtime_;
  const Credential& credential_;
  ServerId server_;
  Observer& observer_;
  std::string address_;
  std::shared_ptr<Connection> connection_;
  // Two, because a lost packet silences one for longer than it takes to suspect the server.
  std::array<Probe, 2> probes_;
  bool has_connection_answered_ = false;
  ClockReading last_reading_;
  std::vector<ClockReading> earlier_readings_;  // The last one of each earlier boot, oldest first.
  Ballot sent_ballot_ = 0;
  uint64_t sent_sequence_ = 0;
  uint64_t finished_sequence_ = 0;
  bool is_heartbeat_requested_ = false;
  uint32_t heartbeat_ticks_ = 0;
  uint32_t silent_ticks_ = 0;
  std::optional<uint32_t> map_update_ticks_;
  Revision map_revision_ = 0;
};

}  // namespace ldfs
