#include "manager/recovery/history_guard.h"

#include <absl/strings/str_join.h>

#include <functional>
#include <set>

#include "common/log.h"
#include "common/probe.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

// Below the server's timeout. Its next attempt could come a second later.
constexpr Duration kMaxRegistrationWait = 500ms;
// A waiting server asks up to five managers in turn, each for up to 16 s.
constexpr Duration kMaxAdmissionInterval = 90s;
constexpr Duration kPollInterval = 20ms;
// In leader timeouts. Within this time, managers that serve with a higher ballot change the map.
constexpr int kSupersessionFactor = 4;
// For how long a report of a server or of the other managers rules out that other data serves.
constexpr Duration kConfirmationValidity = 3s;
constexpr Duration kClockDriftMargin = kConfirmationValidity / 100;
constexpr size_t kMaxListedServerCount = 16;

bool has_ballot(const std::vector<HistoryPosition>& positions, Ballot min_ballot) {
  return std::ranges::all_of(
      positions, [&](const HistoryPosition& position) { return position.ballot >= min_ballot; });
}

bool has_only_ballot(const std::vector<HistoryPosition>& positions, Ballot ballot) {
  return std::ranges::count(positions, ballot, &HistoryPosition::ballot) == std::ssize(positions);
}

std::string format_server_names(std::vector<std::string> names) {
  if (names.size() > kMaxListedServerCount) {
    names.resize(kMaxListedServerCount);
    names.emplace_back("and others");
  }
  return absl::StrJoin(names, ", ");
}

size_t count_distinct(const PlacementState& state, std::string ServerEntry::* field,
                      ServerPredicate is_included, size_t max_count) {
  std::set<std::string_view> values;
  for (const auto& [entry, mode, location] : state.servers) {
    if (mode != ServerMode::kRemoved && is_included(entry.id)) values.insert(entry.*field);
    if (values.size() >= max_count) break;
  }
  return values.size();
}

size_t count_domains(const PlacementState& state, ServerPredicate is_included, size_t max_count) {
  return count_distinct(state, &ServerEntry::failure_domain, is_included, max_count);
}

bool has_hosts(const PlacementState& state, ServerPredicate is_included, size_t min_count) {
  return count_distinct(state, &ServerEntry::address, is_included, min_count) >= min_count;
}

// A run keeps its first end, so that the commits of outdated data cannot make it look current.
StoredHistory end_run(const PlacementStore& store) {
  StoredHistory lineage = store.get_state().lineage;
  lineage.phase = RunPhase::kEnded;
  Revisions& end = lineage.history.runs.back().end;
  if (end == ManagerRun().end) end = store.get_revisions();
  return lineage;
}

}  // namespace

bool has_been_registered(const std::vector<HistoryPosition>& positions) {
  return std::ranges::all_of(positions, [](const HistoryPosition& position) {
    return position.revisions.map_revision != 0;
  });
}

bool is_quorum(const PlacementState& state, uint32_t replicas, ServerPredicate is_included) {
  return count_domains(state, std::not_fn(is_included), replicas) < replicas ||
         (needs_third_host(state, replicas) && !has_third_host(state, std::not_fn(is_included)));
}

bool intersects_every_quorum(const PlacementState& state, uint32_t replicas,
                             ServerPredicate is_included) {
  return (count_domains(state, is_included, replicas) >= replicas &&
          (!needs_third_host(state, replicas) || has_third_host(state, is_included))) ||
         count_domains(state, std::not_fn(is_included), 1) == 0;
}

bool has_third_host(const PlacementState& state, ServerPredicate is_included) {
  return has_hosts(state, is_included, kParityCellCount + 1);
}

bool needs_third_host(const PlacementState& state, uint32_t replicas) {
  return replicas == kParityCellCount && !state.map.get_code_tables().empty() &&
         has_hosts(
             state, [](ServerId) { return true; }, kDataCellCounts.front() + kParityCellCount);
}

Task<Status> end_manager_run(Clock& clock, KeyValueStore& store, ClusterId cluster_id) {
  PlacementStore placement(clock, store, cluster_id, [] {});
  LDFS_CO_RETURN_IF_ERROR(co_await placement.refresh());
  if (placement.get_state().is_rolled_back) co_return OkStatus();
  co_return co_await placement.commit({.lineage = end_run(placement)});
}

HistoryGuard::HistoryGuard(Runtime runtime, const ManagerOptions& options, PlacementStore& store,
                           ServerMonitor& monitor)
    : runtime_(runtime), options_(options), store_(store), monitor_(monitor) {}

Task<Status> HistoryGuard::verify_history() {
  while (true) {
    const DiskReports reports = reports_;
    LDFS_CO_RETURN_IF_ERROR(co_await verify_reports(reports));
    const std::optional<StoredHistory> lineage = plan_next_phase(reports);
    if (!lineage) co_return OkStatus();
    const Status status = co_await store_.commit({.lineage = lineage});
    if (!status.ok() && get_errno(status) != ESTALE) co_return status;
    if (status.ok() && lineage->phase == RunPhase::kAccepted) {
      log_info("a server quorum has accepted ballot {:x}", lineage->history.ballot);
    }
    co_await monitor_.poll_all_servers();
  }
}

// `reports` must not change meanwhile, so that the store is at least as new as they are.
Task<Status> HistoryGuard::verify_reports(const DiskReports& reports) {
  LDFS_CO_RETURN_IF_ERROR(co_await store_.refresh());
  for (const auto& [name, report] : reports) {
    for (const HistoryPosition& position : report.positions) {
      if (state_.lineage.history.contains_position(position) &&
          store_.get_revisions().covers(position.revisions)) {
        continue;
      }
      store_.record_rollback(fmt::format(
          "server {:?} has map revision {} and store revision {} of run {:x}, which etcd lacks",
          name, position.revisions.map_revision, position.revisions.store_revision,
          position.run_id));
    }
  }
  if (state_.is_rolled_back) co_return co_await store_.verify_revision(0);
  co_return OkStatus();
}

std::optional<StoredHistory> HistoryGuard::plan_next_phase(const DiskReports& reports) {
  StoredHistory lineage = state_.lineage;
  Ballot highest_ballot = lineage.history.ballot;
  for (const auto& [name, report] : reports) {
    for (const HistoryPosition& position : report.positions) {
      highest_ballot = std::max(highest_ballot, position.ballot);
    }
  }
  if (lineage.phase == RunPhase::kEnded) {
    if (!list_awaited_servers(reports, 0).empty()) return std::nullopt;
    lineage = end_run(store_);
    lineage.history.start_run(make_next_ballot(highest_ballot, runtime_.random.generate_uint64()));
    lineage.phase = RunPhase::kProposed;
    return lineage;
  }
  if (highest_ballot > lineage.history.ballot) {
    // Another copy of the data has proposed a ballot, and has changed nothing on these servers.
    const TimePoint now = runtime_.clock.now();
    if (!superseded_time_) superseded_time_ = now;
    if (now - *superseded_time_ < kSupersessionFactor * options_.leader_timeout)
      return std::nullopt;
    hit_probe<"manager.ballot_raised">();
    superseded_time_.reset();
    lineage.history.ballot = make_next_ballot(highest_ballot, runtime_.random.generate_uint64());
    lineage.phase = RunPhase::kProposed;
    return lineage;
  }
  superseded_time_.reset();
  if (lineage.phase == RunPhase::kAccepted ||
      !list_awaited_servers(reports, highest_ballot).empty()) {
    return std::nullopt;
  }
  lineage.phase = RunPhase::kAccepted;
  return lineage;
}

std::vector<std::string> HistoryGuard::list_awaited_servers(const DiskReports& reports,
                                                            Ballot min_ballot) const {
  std::vector<std::string> names;
  std::set<ServerId> present_servers;
  for (const auto& [entry, mode, location] : state_.servers) {
    const auto report = reports.find(entry.name);
    // A recovery may not know the disk id of a server that it omitted. A server that has started
    // on an unmounted disk has registered the empty directory, and then returns with the original.
    const bool is_present = report != reports.end() &&
                            (report->second.disk_id == entry.disk_id || entry.disk_id == 0 ||
                             has_been_registered(report->second.positions)) &&
                            has_ballot(report->second.positions, min_ballot);
    if (is_present) {
      present_servers.insert(entry.id);
    } else if (mode != ServerMode::kRemoved) {
      names.push_back(entry.name);
    }
  }
  if (is_quorum(state_, state_.get_replicas(options_.replicas),
                [&](ServerId server) { return present_servers.contains(server); })) {
    names.clear();
  }
  return names;
}

Status HistoryGuard::check_not_superseded(TimePoint acceptance_time,
                                          TimePoint peer_confirmation_time) const {
  const TimePoint min_time = runtime_.clock.now() - kConfirmationValidity;
  if (peer_confirmation_time >= min_time) return OkStatus();
  if (peer_confirmation_time < acceptance_time && acceptance_time + kClockDriftMargin > min_time) {
    return make_outcome_error(
        RequestOutcome::kNotApplied,
        "another manager does not answer, so this one serves only {} s after its start",
        kConfirmationValidity / 1s);
  }
  if (is_confirmed_since(min_time)) return OkStatus();
  return make_outcome_error(
      RequestOutcome::kNotApplied,
      "neither all managers nor servers in {} failure domains confirm that the data "
      "of manager {:?} is current",
      state_.get_replicas(options_.replicas), options_.name);
}

bool HistoryGuard::has_seen_every_quorum() const { return is_confirmed_since(TimePoint::min()); }

bool HistoryGuard::is_confirmed_since(TimePoint min_time) const {
  const auto has_confirmed = [&](ServerId server) {
    const auto found = confirmations_.find(server);
    return found != confirmations_.end() && found->second.first == state_.lineage.history.ballot &&
           found->second.second >= min_time;
  };
  return intersects_every_quorum(state_, state_.get_replicas(options_.replicas), has_confirmed);
}

bool HistoryGuard::is_disk_registering(const Member& member) const {
  const auto admission = admissions_.find(state_.servers[member.server].entry.name);
  return admission != admissions_.end() && admission->second.first == member.disk_id &&
         runtime_.clock.now() - admission->second.second < kMaxAdmissionInterval &&
         monitor_.get_view()[member.server].heartbeat_time <= admission->second.second;
}

// A server quorum needs them, because outdated data would not show that they were resumed.
std::optional<Problem> HistoryGuard::find_stopped_drained_servers() const {
  std::vector<std::string> names;
  std::set<std::string_view> domains;
  for (const ServerView& server : monitor_.get_view()) {
    if (server.mode != ServerMode::kDraining || server.is_answering()) continue;
    names.push_back(server.name);
    domains.insert(server.failure_domain);
  }
  if (domains.size() < state_.get_replicas(options_.replicas)) return std::nullopt;
  return Problem{
      "after a restart, the managers wait for these stopped servers, although they are draining: " +
          format_server_names(names),
      "start them, or run `ldfs server remove NAME...`"};
}

std::vector<Problem> HistoryGuard::list_problems() const {
  std::vector<Problem> problems;
  if (state_.is_rolled_back) return problems;
  std::vector<std::string> names;
  for (const auto& [entry, mode, location] : state_.servers) {
    if (mode != ServerMode::kRemoved && refused_names_.contains(entry.name)) {
      names.push_back(entry.name);
    }
  }
  if (!names.empty()) {
    problems.push_back(
        {"these servers count as down, because they have changes that `ldfs manager recover` has "
         "discarded: " +
             format_server_names(names),
         "stop each, move the contents of its data directory elsewhere, and start it again"});
  }
  if (auto problem = find_stopped_drained_servers()) problems.push_back(*std::move(problem));
  if (state_.lineage.phase == RunPhase::kAccepted) return problems;
  const bool is_proposed = state_.lineage.phase == RunPhase::kProposed;
  names = list_awaited_servers(reports_, is_proposed ? state_.lineage.history.ballot : 0);
  if (names.empty()) return problems;
  problems.push_back(
      {"the managers have restarted, and wait for servers to confirm that their data is current; "
       "these are down or have another disk: " +
           format_server_names(names),
       "start these servers on their original disks; for each disk that is gone for good, run "
       "`ldfs server remove --accept-data-loss NAME...`"});
  return problems;
}

Status HistoryGuard::add_report(const std::string& name, DiskReport report) {
  for (const HistoryPosition& position : report.positions) {
    if (!state_.lineage.history.has_discarded_position(position)) continue;
    refused_names_.insert(name);
    return make_error(ESTALE,
                      "server {:?} has changes that `ldfs manager recover` has discarded; stop it, "
                      "empty its data directory and start it again",
                      name);
  }
  refused_names_.erase(name);
  reports_[name] = std::move(report);
  return OkStatus();
}

bool HistoryGuard::should_propose(const std::vector<HistoryPosition>& positions) const {
  return state_.lineage.phase != RunPhase::kEnded && !state_.is_rolled_back &&
         !has_ballot(positions, state_.lineage.history.ballot);
}

AcceptHistoryRequest HistoryGuard::make_proposal() const {
  AcceptHistoryRequest request{state_.lineage.history};
  for (const auto& [name, address] : options_.manager_addresses) {
    request.manager_addresses.push_back(address);
  }
  return request;
}

Status HistoryGuard::handle_positions(ServerId server, const DiskReport& report,
                                      TimePoint request_time) {
  LDFS_RETURN_IF_ERROR(add_report(state_.servers[server].entry.name, report));
  const Ballot ballot = state_.lineage.history.ballot;
  if (has_only_ballot(report.positions, ballot)) confirmations_[server] = {ballot, request_time};
  if (should_propose(report.positions) && proposals_[server].empty()) {
    proposals_[server].spawn(send_proposal(server));
  }
  return OkStatus();
}

// The next heartbeat shows the result.
Task<> HistoryGuard::send_proposal(ServerId server) {
  if ((co_await monitor_.call(server, make_proposal())).ok()) monitor_.request_heartbeat(server);
}

Task<StatusOr<AdmitServerReply>> HistoryGuard::admit_server(AdmitServerRequest request) {
  LDFS_CO_RETURN_IF_ERROR(co_await store_.refresh());
  const DiskReports reports{{request.name, request.report}};
  LDFS_CO_RETURN_IF_ERROR(add_report(request.name, request.report));
  admissions_[request.name] = {request.report.disk_id, runtime_.clock.now()};
  LDFS_CO_RETURN_IF_ERROR(co_await verify_reports(reports));
  for (const TimePoint deadline = runtime_.clock.now() + kMaxRegistrationWait;
       runtime_.clock.now() < deadline; co_await sleep_for(runtime_.clock, kPollInterval)) {
    if (should_propose(request.report.positions)) co_return AdmitServerReply{make_proposal()};
    if (state_.is_current() &&
        has_only_ballot(request.report.positions, state_.lineage.history.ballot)) {
      co_return AdmitServerReply{};
    }
  }
  co_return make_outcome_error(RequestOutcome::kUnknown,
                               "the managers wait for a server quorum; see `ldfs status`");
}

}  // namespace ldfs
