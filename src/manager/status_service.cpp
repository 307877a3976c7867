#include "manager/status_service.h"

#include <absl/algorithm/container.h>

#include "manager/status_report.h"
#include "manager/store_status.h"

namespace ldfs {

Task<StatusOr<ClusterStatus>> StatusService::handle_request(GetStatusRequest /*request*/) {
  const TimePoint start_time = context_.runtime.clock.now();
  const Duration timeout = std::min<Duration>(2 * context_.options.failure_timeout, 3s);
  Status store_status =
      co_await run_with_timeout(context_.runtime.clock, context_.store.refresh(), timeout,
                                make_error(ETIMEDOUT, "no reply in {} ms", timeout / 1ms));
  if (!role_.is_serving()) store_status.Update(role_.get_store_status());
  if (const NamespaceCopier* copier = find_copier();
      store_status.ok() && copier != nullptr && !copier->has_first_copy() &&
      context_.get_state().get_started_group_count() != 0 && role_.check_replication().ok()) {
    (co_await flush_for_status()).IgnoreError();
  }
  // A copy, so that the heartbeats are at least as new as the entries that they are held against.
  const PlacementState state = context_.get_state();
  const auto poll_servers = [](ServerMonitor& monitor) -> Task<bool> {
    co_await monitor.poll_all_servers();
    co_return true;
  };
  const bool has_all_answers = co_await run_with_timeout(
      context_.runtime.clock, poll_servers(context_.monitor),
      start_time + kMaxStatusWaitTime - context_.runtime.clock.now(), false);
  ClusterStatus status = build_status(state, store_status);
  if (!has_all_answers)
    add_silent_servers(state, context_.monitor.get_view(), context_.options, start_time, status);
  co_await count_namespace_copies(status);
  co_return status;
}

const NamespaceCopier* StatusService::find_copier() const {
  const LeaderServices* leader = role_.find_leader_services();
  return leader == nullptr ? nullptr : &leader->copier;
}

Task<StatusOr<FlushNamespaceCopyReply>> StatusService::flush_for_status() {
  const FlushNamespaceCopyRequest flush{FlushLevel::kRunningServers,
                                        /*includes_server_modes=*/true};
  return run_with_timeout(context_.runtime.clock, role_.get_flusher().flush_changes(flush),
                          std::min<Duration>(context_.options.failure_timeout / 2, 500ms),
                          make_error(EAGAIN, "the leader has not answered"));
}

// `ldfs server drain` waits until the server holds nothing. Only the leader knows the holders.
Task<> StatusService::count_namespace_copies(ClusterStatus& status) {
  std::vector<ServerId> servers;
  for (ServerId id = 0; id < status.servers.size(); ++id) {
    if (status.servers[id].mode == ServerMode::kDraining &&
        context_.monitor.get_view()[id].is_answering()) {
      servers.push_back(id);
    }
  }
  if (servers.empty()) co_return;
  StatusOr<FlushNamespaceCopyReply> reply = make_error(EAGAIN, "the manager does not serve");
  if (const NamespaceCopier* copier = find_copier()) {
    reply = FlushNamespaceCopyReply{copier->list_needed_servers()};
  } else if (role_.is_serving()) {
    reply = co_await flush_for_status();
  }
  for (const ServerId id : servers) {
    if (!reply.ok() || absl::c_linear_search(reply->needed_servers, id))
      ++status.servers[id].holder_count;
  }
}

// A removed or draining server is no replica of the namespace, even while it has groups.
std::optional<Problem> StatusService::find_needed_removed_server() const {
  const Status status = role_.check_replication();
  for (const ServerView& server : context_.monitor.get_view()) {
    if (status.ok() || server.mode == ServerMode::kActive || !server.is_answering()) continue;
    return Problem{
        fmt::format("creates and renames wait, and server {} does not count, because it is {}",
                    server.name, server.mode == ServerMode::kRemoved ? "removed" : "draining"),
        fmt::format("run `ldfs server resume {}`, or start or add another server", server.name)};
  }
  return std::nullopt;
}

ClusterStatus StatusService::build_status(const PlacementState& state,
                                          const Status& store_status) const {
  ClusterStatus status =
      build_cluster_status(state, context_.monitor.get_view(), context_.options, store_status);
  add_store_health(context_.key_value_store.get_health(), status);
  const NamespaceCopier* copier = find_copier();
  status.is_leader = copier != nullptr && store_status.ok();
  status.manager_version = context_.runtime.release.version;
  status.failover_count = context_.counters.failover_count;
  if (status.health == Health::kOk && copier != nullptr && !copier->has_first_copy()) {
    status.health = Health::kDegraded;
    status.problems.push_back(
        {"the new leader is writing the servers' copy of the namespace", "none needed"});
  }
  if (status.health == Health::kOk && copier != nullptr && copier->lacks_replicas()) {
    status.health = Health::kDegraded;
  }
  if (auto problem = copier != nullptr ? copier->find_problem() : std::nullopt) {
    status.problems.push_back(*std::move(problem));
  }
  if (const Status refusal = role_.check_not_superseded(); role_.is_serving() && !refusal.ok()) {
    status.health = Health::kUnavailable;
    status.problems.push_back(
        {get_message(refusal),
         "wait, or start the managers and servers that are down; run `ldfs server remove NAME` "
         "for a server that is gone for good"});
  }
  if (auto problem = find_needed_removed_server()) {
    status.health = Health::kUnavailable;
    status.problems.push_back(*std::move(problem));
  }
  std::ranges::move(context_.history_guard.list_problems(), std::back_inserter(status.problems));
  return status;
}

}  // namespace ldfs
