// Decides whether the managers' data is current; see docs/internals/managers.md.
//
// Each acknowledged change is on `replicas` failure domains, and a server quorum omits fewer. So
// data that contains the positions of a quorum has every such change. Once that quorum has accepted
// its ballot, no other copy of the data can acknowledge one.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "manager/server_monitor.h"

namespace ldfs {

// Call it whenever `store` may have been restarted from an old copy, before any manager uses it.
Task<Status> end_manager_run(Clock& clock, KeyValueStore& store, ClusterId cluster_id);

// Returns whether the disk whose shards have `positions` has served in the cluster.
bool has_been_registered(const std::vector<HistoryPosition>& positions);

// These two consider the servers that `is_included` accepts, and ignore the removed ones.
using ServerPredicate = absl::FunctionRef<bool(ServerId)>;
// Returns whether the other servers are in fewer than `replicas` failure domains, or on at most
// two hosts if needs_third_host().
bool is_quorum(const PlacementState& state, uint32_t replicas, ServerPredicate is_included);
// Returns whether they are in `replicas` failure domains, and on three hosts if needs_third_host(),
// or are all servers.
bool intersects_every_quorum(const PlacementState& state, uint32_t replicas,
                             ServerPredicate is_included);

// Returns whether a server quorum may omit any two hosts, as an encoded file does. Each change must
// then reach a third. It holds from a cluster's first encoding on, while it is large enough for
// one.
bool needs_third_host(const PlacementState& state, uint32_t replicas);
bool has_third_host(const PlacementState& state, ServerPredicate is_included);

class HistoryGuard {
 public:
  HistoryGuard(Runtime runtime, const ManagerOptions& options, PlacementStore& store,
               ServerMonitor& monitor);

  // Refreshes the store, and advances its RunPhase as far as the servers' positions permit. Records
  // a rollback, and fails, if a server has a change that the store lacks.
  Task<Status> verify_history();
  // Fails if managers that this one does not reach may serve another copy of the data. A server
  // quorum had accepted the current ballot by `acceptance_time`.
  Status check_not_superseded(TimePoint acceptance_time, TimePoint peer_confirmation_time) const;
  // Returns whether a server of every quorum has accepted the current ballot, at any time. The data
  // then also has each change that only one quorum has stored.
  bool has_seen_every_quorum() const;
  // Names the servers that are refused, and those that a server quorum still needs.
  std::vector<Problem> list_problems() const;

  // Returns whether a server with the disk of `member` has just asked for its admission, and has
  // answered no heartbeat since.
  bool is_disk_registering(const Member& member) const;
  // Fails if the server must count as down.
  Status handle_positions(ServerId server, const DiskReport& report, TimePoint request_time);
  Task<StatusOr<AdmitServerReply>> admit_server(AdmitServerRequest request);

 private:
  using DiskReports = std::map<std::string, DiskReport>;  // By server name.

  bool is_confirmed_since(TimePoint min_time) const;
  Status add_report(const std::string& name, DiskReport report);
  Task<Status> verify_reports(const DiskReports& reports);
  std::optional<StoredHistory> plan_next_phase(const DiskReports& reports);
  // Returns nothing if a quorum has at least `min_ballot`, or else the names of the other servers.
  std::vector<std::string> list_awaited_servers(const DiskReports& reports,
                                                Ballot min_ballot) const;
  std::optional<Problem> find_stopped_drained_servers() const;
  bool should_propose(const std::vector<HistoryPosition>& positions) const;
  AcceptHistoryRequest make_proposal() const;
  Task<> send_proposal(ServerId server);

  Runtime runtime_;
  const ManagerOptions& options_;
  PlacementStore& store_;
  const PlacementState& state_ = store_.get_state();
  ServerMonitor& monitor_;
  DiskReports reports_;
  std::set<std::string> refused_names_;  // Of the servers whose last report add_report() refused.
  std::map<std::string, std::pair<DiskId, TimePoint>> admissions_;  // The last one, by server name.
  // The last ballot that a server has reported as its only one, and the time of that request.
  std::map<ServerId, std::pair<Ballot, TimePoint>> confirmations_;
  std::optional<TimePoint> superseded_time_;  // Since when a server has had a higher ballot.
  std::map<ServerId, TaskGroup> proposals_;
};

}  // namespace ldfs
