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
  if (store_status.ok()) co_await wait_for_new_leader();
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
  co_return status;
}

// A takeover normally takes milliseconds, and is no problem to report.
Task<> StatusService::wait_for_new_leader() {
  Clock& clock = context_.runtime.clock;
  const NamespaceLeader& names = role_.get_namespace_leader();
  const TimePoint deadline =
      clock.now() + std::min<Duration>(context_.options.failure_timeout / 2, 500ms);
  while (clock.now() < deadline && context_.get_state().get_started_group_count() != 0 &&
         role_.is_serving() && role_.check_replication().ok() &&
         ((role_.find_leader_services() != nullptr && !names.check_serving().ok()) ||
          names.find_redundancy_problem())) {
    co_await sleep_for(clock, 10ms);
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
  add_store_health(role_.get_store_health(), status);
  const bool is_leader = role_.find_leader_services() != nullptr;
  status.is_leader = is_leader && store_status.ok();
  for (const auto& [name, address] : context_.options.manager_addresses)
    status.manager_addresses.push_back(address);
  status.manager_version = context_.runtime.release.version;
  status.failover_count = context_.counters.failover_count;
  const NamespaceLeader& names = role_.get_namespace_leader();
  if (const Status refusal = names.check_serving();
      status.is_leader && !refusal.ok() && role_.check_not_superseded().ok()) {
    status.health = Health::kUnavailable;
    status.problems.push_back(
        {get_message(refusal), "wait, or start the managers and servers that are down"});
  } else if (auto problem = names.find_redundancy_problem();
             problem && role_.is_serving() && state.get_started_group_count() != 0) {
    if (status.health == Health::kOk) status.health = Health::kDegraded;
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
  if (auto problem = names.find_mirror_problem()) status.problems.push_back(*std::move(problem));
  std::ranges::move(context_.history_guard.list_problems(), std::back_inserter(status.problems));
  return status;
}

}  // namespace ldfs
