// Polls every server, keeps the ClusterView, and brings the servers' maps up to date. Every manager
// runs one, so that a new leader can act at once.
#pragma once

#include <deque>
#include <map>

#include "control/capacity_estimator.h"
#include "manager/manager_options.h"
#include "manager/placement_store.h"
#include "manager/server_link.h"

namespace ldfs {

class ServerMonitor : private ServerLink::Observer {
 public:
  // `on_change` runs when a server goes down, comes up, restarts or begins to stop.
  ServerMonitor(Runtime runtime, const ManagerOptions& options, const PlacementState& state,
                Callback on_change);

  ClusterView& get_view() { return view_; }
  const ClusterView& get_view() const { return view_; }
  const LoadMeter& get_meter() const { return meter_; }
  CapacityEstimator& get_estimator() { return estimator_; }
  // `on_round` runs once in each heartbeat interval, when the answers are due, and after the
  // meter and the estimator have taken the reports. It may be null.
  void set_round_handler(Callback on_round) { on_round_ = std::move(on_round); }
  // A server counts as down while `on_positions` fails for it.
  using PositionHandler =
      absl::AnyInvocable<Status(ServerId, const DiskReport&, TimePoint request_time)>;
  void set_position_handler(PositionHandler on_positions) {
    on_positions_ = std::move(on_positions);
  }
  void request_heartbeat(ServerId server) { servers_[server].link.request_heartbeat(); }
  std::shared_ptr<Connection> open_connection(ServerId server) {
    return servers_[server].link.open_connection({});
  }
  // The highest map revision that any server has reported.
  Revision get_highest_revision() const { return highest_revision_; }

  // Call it after each change of the placement state.
  void handle_state_change();
  // Returns once each server has answered a heartbeat sent after this call, or is down. Waits up to
  // the failure timeout for answers that describe the present map.
  Task<> poll_all_servers();

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(ServerId server, Request request) {
    return servers_[server].link.call(std::move(request), options_.request_timeout);
  }

 private:
  struct MonitoredServer {
    MonitoredServer(ServerMonitor& monitor, ServerId id)
        : link(monitor.runtime_, monitor.credential_, id, monitor) {}

    ServerLink link;
    bool is_silent = false;  // It is down for not answering, as opposed to refusing.
    bool was_retried = false;
    Status position_status;
    // A decaying maximum of the times that its answered heartbeats and records have taken.
    Duration queue_delay{};
  };

  Ballot get_ballot() const override {
    return state_.is_current() ? state_.lineage.history.ballot : 0;
  }
  void handle_positions(ServerId server, DiskReport report, TimePoint request_time) override {
    if (on_positions_)
      servers_[server].position_status = on_positions_(server, report, request_time);
  }
  void handle_heartbeat(ServerId server, HeartbeatReply heartbeat) override;
  void handle_map_reply(ServerId server) override { update_map(server); }
  void handle_failure(ServerId server, const Status& error) override;
  void handle_tick();
  void finish_round(TimePoint start_time);
  uint32_t count_ticks(Duration duration) const;
  uint32_t get_timeout_ticks() const;
  uint32_t get_reply_timeout_ticks(ServerId server) const;
  void retry_silent_servers();
  void update_map(ServerId server);

  Runtime runtime_;
  const ManagerOptions& options_;
  const PlacementState& state_;
  Callback on_change_;
  Callback on_round_;
  PositionHandler on_positions_;
  Credential credential_;
  ClusterView view_;
  std::deque<MonitoredServer> servers_;  // Indexed by ServerId.
  LoadMeter meter_;
  CapacityEstimator estimator_;
  // Of the current map, by base revision. Most servers need the same one.
  std::map<Revision, UpdateMapRequest> map_updates_;
  Revision highest_revision_ = 0;
  Revision announced_revision_ = 0;
  uint64_t tick_count_ = 0;
  // The longest recent wait for a heartbeat that was answered in the end.
  uint32_t late_answer_ticks_ = 0;
  TimePoint late_answer_expiry_;
  Timer tick_timer_;
  Timer round_timer_;
  Condition heartbeat_finished_;
};

}  // namespace ldfs
