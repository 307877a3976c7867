#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "client/backoff.h"
#include "client/client_options.h"
#include "client/routing/arrival_history.h"
#include "client/routing/connection_prober.h"
#include "client/routing/loss_detector.h"
#include "client/routing/route_table.h"
#include "client/routing/server_clock.h"
#include "protocol/data_messages.h"
#include "transport/silence_detector.h"

namespace ldfs {

// A session's connections to the storage servers, at most one to each address, and the fences and
// routes that arrive on them.
class ServerPool {
 public:
  enum class Reservations : uint8_t { kGranted, kPending, kRefused };

  struct Handlers {
    // `is_lost` is false if the resends are reserved, or if the connection never carried a frame.
    absl::AnyInvocable<void(ServerId, bool is_lost)> on_disconnect;
    // Reserves the resends of the writes in flight on the connection to the server. `successor` is
    // the connection that would replace it, or null.
    absl::AnyInvocable<Reservations(ServerId, const std::shared_ptr<Connection>& successor)>
        reserve_resends;
    Callback on_primary_change;
  };

  ServerPool(Runtime runtime, const ClientOptions& options, Handlers handlers);
  ~ServerPool();

  RouteTable& get_routes() { return routes_; }
  // Notified when routes or requested fences arrive, and when a connection ends.
  Condition& get_change_condition() { return changed_; }
  size_t get_server_count() const { return links_.size(); }
  // Null if there is no open connection. The disks of a host share one, so each frame needs a
  // Destination.
  const std::shared_ptr<Connection>& get_connection(ServerId server) const {
    return links_[server].connection;
  }
  // Why the last connection ended, unless the server has answered since.
  const Status& get_last_failure(ServerId server) const { return links_[server].last_failure; }
  // Fails if the last connection to `primary` ended for a revoked or expired credential. The clock
  // of another server may be wrong, so its rejection counts only if every server has rejected the
  // credential or failed.
  Status check_credential(std::optional<ServerId> primary) const;
  ServerClock& get_server_clock(ServerId server) { return links_[server].clock; }
  ArrivalHistory& get_arrival_history(ServerId server) { return links_[server].arrivals; }
  // Returns an upper bound on the time from the client's `time` to the last of `server_times`, if
  // the client has read all of those clocks.
  std::optional<Duration> find_max_delay(TimePoint time,
                                         std::span<const ServerTime> server_times) const;
  // Notes that `server` has failed to accept a connection, or to answer a fence query in time.
  void record_outage(ServerId server) {
    routes_.record_outage(server, runtime_.clock.now(), /*includes_active=*/true);
  }
  std::string describe_server(ServerId server) const;

  // Whether a server has lately sent a ShareNotice for the job.
  bool has_exceeded_share(JobId job) const;
  bool has_exceeded_share(const Capability& capability) const {
    return !share_notice_times_.empty() && has_exceeded_share(capability.compute_job_id());
  }

  void apply_routes(const RouteDelta& delta);
  // Returns the names and addresses of the servers, for the apply_routes() of another session.
  RouteDelta list_servers() const;
  // Of the revisions in that list. It grows with each change.
  uint64_t get_server_revision_sum() const { return server_revision_sum_; }
  // Also fetches the routes from `sender` if `map_revision` is new.
  void record_fences(ServerId sender, Revision map_revision, std::span<const GroupVersion> fences);

  // Connects if necessary. Does nothing if a query is unanswered.
  void query_fences(ServerId server);
  // As query_fences(), with a backoff. Returns when to call it again, unless notified earlier.
  TimePoint poll_fences(ServerId server);
  bool has_fence_query(ServerId server) const { return links_[server].has_fence_query; }
  TimePoint get_fence_query_time(ServerId server) const { return links_[server].fence_query_time; }

  // Calls `on_finish`, if any, after it has applied the reply, or after a failure.
  void query_routes(ServerId server, Duration max_wait, Callback on_finish = nullptr);
  // Starts a long poll. Returns false if one is unanswered or the server is unlikely to answer.
  bool poll_routes(ServerId server, Duration max_wait);
  // The polls carry it.
  void set_longest_stall(GroupStall stall) { longest_stall_ = stall; }
  bool has_route_query(ServerId server) const { return links_[server].has_route_query; }
  uint64_t get_route_reply_count() const { return route_reply_count_; }

  // Call it repeatedly while a request to `server` is unanswered. It sends keepalives, replaces a
  // silent connection by one that answers, and resets a dead one. Only one call in each
  // get_check_interval() has an effect.
  void check_liveness(ServerId server);
  // Of a request and its reply, without their time in the server.
  void record_transit_time(ServerId server, Duration transit_time);
  Duration get_check_interval() const { return options_.stall_threshold / 2; }
  // Whether the connection can carry a request now. If not, query the fences, and ask again.
  bool is_connection_fresh(ServerId server);
  // Whether a keepalive is unanswered.
  bool is_silent(ServerId server) const;
  // For how long a keepalive has been unanswered. Unlike the connection's idle time, it excludes
  // the time in which nothing was asked.
  Duration get_silent_time(ServerId server) const {
    return is_silent(server) ? links_[server].silent_time : 0s;
  }
  // Affects all servers at the address of `server`. `is_planned` requires reserved resends.
  void reset_connection(ServerId server, const Status& reason, bool is_planned = false);
  // As reset_connection(), but does nothing if that would make a write late.
  void try_reset_connection(ServerId server, const Status& reason);
  // Replaces a silent connection by one that has answered, unless that would make a write late.
  void try_replace_connection(ServerId server);

 private:
  struct Relay {
    ServerId server = 0;
    uint32_t failover_count = 0;  // When the tunnel was opened.
  };

  struct Link {
    std::string name;
    std::string address;
    Revision revision = 0;
    std::shared_ptr<Connection> connection;
    Status last_failure;
    ServerClock clock;
    ArrivalHistory arrivals;
    Backoff backoff;  // Of connection attempts and fence queries.
    SilenceDetector silence;
    std::unique_ptr<ConnectionProber> prober;  // While the server fails its liveness checks.
    // While `connection` is a tunnel. The time is that of its last probe or answer.
    std::unique_ptr<ConnectionProber> direct_prober;
    TimePoint direct_probe_time;
    TimePoint check_time = TimePoint::min();
    Duration silent_time{};  // At `check_time`.
    Duration round_trip{};   // The longest recent silence that ended with an answer.
    TimePoint query_time;    // Since when a query has been unanswered.
    TimePoint fence_query_time = TimePoint::min();  // When the last one was sent.
    std::optional<Relay> relay;                     // Set if `connection` is a tunnel.
    Relay probe_relay;                              // Of the last relayed probe.
    // Until then, `prober` stays although `connection` answers, because the link may lose packets.
    TimePoint bypass_deadline = TimePoint::min();
    bool has_fence_query = false;
    bool has_route_query = false;
  };

  Connection& connect(ServerId server);
  std::shared_ptr<Connection> open_connection(ServerId server, Network& network);
  void adopt_connection(ServerId server, std::shared_ptr<Connection> connection);
  // Sets `selected_relay`, or returns null if no server can relay.
  std::shared_ptr<Connection> open_tunnel(ServerId server, Relay& selected_relay);
  std::shared_ptr<Connection> open_probe(ServerId server, ConnectionProber::Path path);
  // Replaces a tunnel once the direct link works. Returns whether new requests must wait for that.
  bool leave_tunnel(ServerId server);
  bool may_be_in_backoff(ServerId server) const;
  void record_share_notice(JobId job);
  void record_query(ServerId server);
  void bypass_link(ServerId server, std::shared_ptr<Connection> tunnel);
  bool is_bypassing(const Link& link) const { return runtime_.clock.now() < link.bypass_deadline; }
  size_t count_connected_hosts() const;
  void start_prober(ServerId server);
  void probe_unreachable_server(ServerId server);
  bool is_unreachable(ServerId server) const;

  Runtime runtime_;
  const ClientOptions& options_;
  Handlers handlers_;
  SessionId session_nonce_;
  RouteTable routes_;
  Revision requested_revision_ = 0;
  uint64_t server_revision_sum_ = 0;
  GroupStall longest_stall_;
  absl::btree_map<JobId, TimePoint> share_notice_times_;
  uint64_t route_reply_count_ = 0;
  uint64_t relay_rotation_;
  Condition changed_;
  std::vector<Link> links_;
  Relay loss_test_relay_;  // Of the last tunnel of `loss_detector_`.
  LossDetector loss_detector_;
};

}  // namespace ldfs
