#include "etcd/launcher.h"

#include <unistd.h>

#include "common/log.h"
#include "etcd/member_files.h"
#include "etcd/recovery_rule.h"
#include "protocol/message_rules.h"

namespace ldfs::etcd {
namespace {

constexpr Duration kStartPollInterval = 20ms;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kSupervisionInterval = 500ms;
constexpr Duration kLearnerStartTimeout = 300ms;
// In election timeouts: how long a quorum must be absent before it counts as lost.
constexpr int kQuorumLossFactor = 5;
// The same for a member that applies no entry although its peers have a quorum.
constexpr int kHungMemberFactor = 60;
// The same for a learner whose database does not change. Loading and verifying it take longer.
constexpr int kStalledLearnerFactor = 20;
constexpr Duration kStalledLearnerTimePerMiB = 200ms;
constexpr int kMaxStallTimeoutDoublings = 4;
// Long enough for the other managers to start their joins.
constexpr Duration kDelayAfterStall = 2s;
constexpr const char* kJoinFlag = "--initial-cluster-state=existing";

Status make_retryable(const Status& status) {
  return status.ok() ? status : make_status(EAGAIN, get_message(status));
}

size_t count_voters(const std::vector<MemberEntry>& members) {
  return std::ranges::count(members, false, &MemberEntry::is_learner);
}

// Raft drops a membership change without an answer while another is pending, so managers that are
// about to join together take turns.
Duration get_join_delay(const std::vector<LauncherReport>& reports) {
  return 2 * kRetryInterval * std::ranges::count_if(reports, [&](const LauncherReport& report) {
           return report.phase == Phase::kStopped && report.name < reports.front().name;
         });
}

std::string format_initial_cluster(const std::vector<MemberEntry>& members,
                                   const ManagerEndpoints& local) {
  std::string text = fmt::format("--initial-cluster={}={}", local.name, local.get_peer_url());
  for (const MemberEntry& member : members) {
    if (member.peer_url == local.get_peer_url()) continue;
    text += fmt::format(",{:x}={}", member.id, member.peer_url);
  }
  return text;
}

}  // namespace

Launcher::Launcher(EventLoop& loop, LauncherOptions options, DataDirectory directory,
                   ReadinessHandler on_readiness_change, StartHandler on_start)
    : runtime_(loop.get_runtime()),
      options_(std::move(options)),
      directory_(std::move(directory)),
      on_readiness_change_(std::move(on_readiness_change)),
      on_start_(std::move(on_start)),
      member_(loop, options_, directory_,
              [this] { return phase_ == Phase::kStarting || allows_single_voter(); }),
      peers_(runtime_, options_.cluster_key, options_.peers) {}

Task<Status> Launcher::run() {
  LDFS_CO_RETURN_IF_ERROR(check_etcd_version());
  stop_member();
  const auto acceptor = Acceptor::listen(
      runtime_, {options_.listen.launcher_address, options_.cluster_key},
      [this](const std::shared_ptr<Connection>& connection) {
        if (connection->get_peer_identity().role == Role::kServer) {
          connections_.add_connection(connection);
        } else {
          connection->close_with_error(make_error(EPERM, "the request needs the cluster key"));
        }
      });
  if (!acceptor.ok()) co_return acceptor.status();
  for (;; co_await sleep_for(runtime_.clock, kRetryInterval)) {
    Status status = co_await start_member();
    if (status.ok()) {
      is_full_ = false;
      wait_reason_ = make_error(EAGAIN, "the member needs a second voter, or is being verified");
      status = co_await supervise_member();
    }
    const bool is_full = get_errno(status) == ENOSPC || get_errno(status) == EDQUOT;
    if (is_full) {
      is_full_ = true;
      status = make_error(EAGAIN, "free space for a second copy of the data directory of {}: {}",
                          options_.local.name, get_message(status));
    }
    const bool has_failed_start = get_errno(status) == EKEYREJECTED || get_errno(status) == ETIME;
    if (has_failed_start) {
      is_full_ = true;  // Its data may be intact, so only a manager with all its writes may start.
      status = make_retryable(status);
    }
    if (get_errno(status) != EAGAIN) co_return status;
    if (status != wait_reason_) log_warning("waiting for etcd: {}", get_message(status));
    wait_reason_ = status;
    stop_member();
    if (!is_full && !has_failed_start) continue;
    LDFS_CO_RETURN_IF_ERROR(directory_.delete_other_members());
    co_await sleep_for(runtime_.clock, kDelayAfterStall);
  }
}

Task<> Launcher::shut_down() {
  set_ready(false);
  co_await member_.shut_down();
}

Status Launcher::record_ballot(uint64_t ballot) {
  return directory_.set_origin({directory_.get_origin().start_id, ballot});
}

Task<Status> Launcher::start_member() {
  const Reports reports = co_await collect_reports();
  Status address_status;
  for (const ManagerEndpoints& peer : options_.peers) {
    const auto report = std::ranges::find(reports, peer.name, &LauncherReport::name);
    if (report == reports.end() || report->phase != Phase::kRunning) continue;
    if (!check_not_outranked(reports, peer.name).ok()) continue;
    const Status quorum_status = co_await membership_.check_quorum(peer.get_client_url());
    if (is_handshake_error(quorum_status)) {
      LDFS_CO_RETURN_IF_ERROR(
          make_retryable(check_tls_files(options_.tls_files, options_.local.client_address)));
    }
    if (!quorum_status.ok()) continue;
    LDFS_CO_RETURN_IF_ERROR(check_may_join(reports));
    address_status = check_address_is_listed(reports, peer.name, options_.local.launcher_address);
    if (!address_status.ok()) continue;
    co_await sleep_for(runtime_.clock, get_join_delay(reports));
    co_return co_await join_cluster(peer.get_client_url(), *report);
  }
  LDFS_CO_RETURN_IF_ERROR(address_status);
  co_return co_await recover_cluster(reports);
}

Task<Status> Launcher::recover_cluster(Reports reports) {
  const StatusOr<std::string> source = choose_recovery_source(reports);
  if (!source.ok()) {
    co_return options_.peers.empty() ? source.status() : make_retryable(source.status());
  }
  if (*source != options_.local.name) {
    // Otherwise a manager that has space again would wait for one that has none.
    const std::optional<std::filesystem::path> path = directory_.get_current_member();
    if (is_full_ && path && std::ranges::find(reports, *source, &LauncherReport::name)->is_full) {
      LDFS_CO_RETURN_IF_ERROR(check_free_space(*path));
      is_full_ = false;
    }
    co_return make_error(EAGAIN, "{} starts first", *source);
  }
  // Equal second reports show that all members were stopped at one time. Changing the phase first
  // keeps any other launcher from reaching the same conclusion.
  set_phase(Phase::kStarting);
  reports.front() = make_report();
  if (co_await collect_reports() != reports) {
    co_return make_error(EAGAIN, "the state of another manager changed");
  }
  const Status status = co_await start_first_member();
  if (get_errno(status) != kDamageErrno) co_return status;
  log_error("the etcd data is damaged, so it cannot start the cluster: {}", get_message(status));
  ++member_.get_health().damage_count;
  is_damaged_ = true;
  co_return make_retryable(status);
}

Task<Status> Launcher::start_first_member() {
  const std::filesystem::path current_path = directory_.get_current_member().value_or("");
  const bool has_data = log_.end.index != 0;
  if (has_data) {
    log_info("starting etcd from the local log, at term {} and index {}", log_.end.term,
             log_.end.index);
  } else {
    log_info("creating the etcd cluster");
  }
  DataOrigin origin = directory_.get_origin();
  origin.start_id = runtime_.random.generate_uint64();
  if (std::exchange(origin.is_confirmed, false) || log_.end < origin.confirmed_end)
    origin.confirmed_end = log_.end;
  if (has_data && options_.peers.empty()) {
    LDFS_CO_RETURN_IF_ERROR(directory_.set_origin(origin));
    LDFS_CO_RETURN_IF_ERROR(member_.start_process(current_path));
    co_return co_await verify_first_member(current_path);
  }
  const StatusOr<std::filesystem::path> path = directory_.prepare_next_member();
  if (!path.ok()) co_return path.status();
  std::vector<std::string> flags;
  if (has_data) {
    // A forced start raises the term. On a copy, a failed one cannot win a later recovery.
    LDFS_CO_RETURN_IF_ERROR(copy_member_files(current_path, *path));
    LDFS_CO_RETURN_IF_ERROR(prepare_forced_start(*path));
    flags = {"--force-new-cluster"};
  }
  LDFS_CO_RETURN_IF_ERROR(member_.start_process(*path, flags));
  LDFS_CO_RETURN_IF_ERROR(co_await verify_first_member(*path));
  co_return directory_.commit_next_member(origin);
}

Task<Status> Launcher::verify_first_member(std::filesystem::path member_directory) {
  LDFS_CO_RETURN_IF_ERROR(co_await member_.verify_first_member(member_directory, log_.revision));
  const Status status = co_await on_start_(get_store());
  co_return get_errno(status) == EPROTO ? status : make_retryable(status);
}

Task<Status> Launcher::join_cluster(std::string url, LauncherReport source) {
  LDFS_CO_RETURN_IF_ERROR(make_retryable(co_await remove_obsolete_members(url)));
  set_phase(Phase::kJoining);
  const StatusOr<std::filesystem::path> path = directory_.prepare_next_member();
  if (!path.ok()) co_return path.status();
  const StatusOr<Members> new_members =
      co_await membership_.add_learner(url, options_.local.get_peer_url());
  if (!new_members.ok()) co_return make_retryable(new_members.status());
  log_info("joining the etcd cluster as a learner");
  LDFS_CO_RETURN_IF_ERROR(member_.start_process(
      *path, {kJoinFlag, format_initial_cluster(*new_members, options_.local)}));

  const Future<Status> result(runtime_.clock);
  TaskGroup tasks;
  tasks.spawn(forward_result(catch_up_and_promote(url, std::move(source), *path), result));
  tasks.spawn(forward_result(wait_for_quorum_loss(url), result));
  tasks.spawn(forward_result(wait_for_learner_stall(*path), result));
  const Status status = co_await result;
  tasks.cancel_all();
  if (get_errno(status) == ETIME) {
    // etcd allows one learner, and a cluster with one voter serves nobody.
    log_warning("{}, so other managers may join first", get_message(status));
    ++stalled_join_count_;
    stop_member();
    co_await sleep_for(runtime_.clock, kDelayAfterStall);
    co_return make_retryable(status);
  }
  if (status.ok()) {
    stalled_join_count_ = 0;
    co_await damaged_leader_.remove_former_leader(options_.local.get_client_url());
  } else if (get_errno(status) == kDamageErrno || member_.has_failed_on_data()) {
    if (!member_.is_running()) {
      LDFS_CO_RETURN_IF_ERROR(check_free_space(*path));
      LDFS_CO_RETURN_IF_ERROR(member_.get_tls_status());
    }
    // etcd also exits if it reaches no peer, before it creates a log and receives any copy.
    if (access((*path / "member/wal").c_str(), F_OK) == 0) {
      std::ignore = co_await damaged_leader_.move_leadership(url);  // The next attempt repeats it.
    }
    co_return make_retryable(status);
  }
  co_return status;
}

// Removes this manager's previous member, and an abandoned learner, since etcd allows only one.
// That learner may be promoted before the removal arrives; VoterGuard makes this safe.
Task<Status> Launcher::remove_obsolete_members(std::string url) {
  const StatusOr<Members> members = co_await membership_.list_members(url);
  if (!members.ok()) co_return members.status();
  for (const MemberEntry& member : *members) {
    if (member.name != options_.local.name && member.peer_url != options_.local.get_peer_url()) {
      if (!member.is_learner) continue;
      const auto owner =
          std::ranges::find(options_.peers, member.peer_url, &ManagerEndpoints::get_peer_url);
      for (const LauncherReport& report : co_await collect_reports()) {
        if (owner != options_.peers.end() && report.name == owner->name &&
            report.phase != Phase::kStopped) {
          co_return make_error(EAGAIN, "{} joins first", report.name);
        }
      }
    }
    LDFS_CO_RETURN_IF_ERROR(co_await membership_.remove_member(url, member.id));
  }
  co_return OkStatus();
}

Task<Status> Launcher::catch_up_and_promote(std::string url, LauncherReport source_report,
                                            std::filesystem::path member_directory) {
  const StatusOr<MemberStatus> source = co_await membership_.get_status(url);
  if (!source.ok()) co_return make_retryable(source.status());
  // The log is checked, because etcd applies entries while it is still writing them.
  while (read_log_summary(member_directory).value_or(LogSummary{}).end.index <
         source->commit_index) {
    if (!member_.is_running()) co_return make_exit_error();
    co_await sleep_for(runtime_.clock, kStartPollInterval);
  }
  log_info("the etcd learner has received the log up to index {}", source->commit_index);
  StatusOr<MemberStatus> status =
      co_await run_with_timeout(runtime_.clock, member_.wait_until_serving(), kLearnerStartTimeout,
                                make_error(ETIMEDOUT, "timed out"));
  if (get_errno(status.status()) == ETIMEDOUT) {
    // If a learner gets its own first proposal as part of a snapshot, it waits 6 s to repeat it.
    log_info("restarting the etcd learner, which does not serve after {} ms",
             kLearnerStartTimeout / 1ms);
    member_.kill_process();
    LDFS_CO_RETURN_IF_ERROR(member_.start_process(member_directory, {kJoinFlag}));
    status = co_await member_.wait_until_serving();
  }
  if (!status.ok()) co_return status.status();
  log_info("verifying the etcd learner, which has applied index {}", status->applied_index);
  LDFS_CO_RETURN_IF_ERROR(co_await verify_learner(source->commit_index));
  // A source that has restarted since its report may have sent other data.
  const Reports reports = co_await collect_reports();
  const auto report = std::ranges::find(reports, source_report.name, &LauncherReport::name);
  if (report == reports.end() || report->phase_id != source_report.phase_id) {
    co_return make_error(EAGAIN, "{} stopped during the join", source_report.name);
  }
  LDFS_CO_RETURN_IF_ERROR(directory_.commit_next_member(report->origin));
  log_ = {};
  is_damaged_ = false;
  log_info("promoting the etcd learner");
  while (status.ok() && status->is_learner) {
    std::ignore = co_await membership_.promote_member(url, member_.get_id());
    co_await sleep_for(runtime_.clock, kStartPollInterval);
    status = co_await member_.wait_until_serving();
  }
  co_return status.status();
}

Task<Status> Launcher::wait_for_quorum_loss(std::string url) {
  Clock& clock = runtime_.clock;
  for (TimePoint quorum_time = clock.now();
       clock.now() - quorum_time < kQuorumLossFactor * options_.election_timeout;) {
    co_await sleep_for(clock, kRetryInterval);
    if ((co_await membership_.check_quorum(url)).ok()) quorum_time = clock.now();
  }
  co_return make_error(EAGAIN, "the quorum was lost during the join");
}

Task<Status> Launcher::wait_for_learner_stall(std::filesystem::path member_directory) {
  Clock& clock = runtime_.clock;
  const int factor = 1 << std::min(stalled_join_count_, kMaxStallTimeoutDoublings);
  DatabaseActivity activity;
  for (TimePoint change_time = clock.now();; co_await sleep_for(clock, kSupervisionInterval)) {
    const DatabaseActivity current = read_database_activity(member_directory);
    if (std::exchange(activity, current) != current) change_time = clock.now();
    const Duration timeout =
        factor * (kStalledLearnerFactor * options_.election_timeout +
                  static_cast<int64_t>(activity.byte_count / kMiB) * kStalledLearnerTimePerMiB);
    if (clock.now() - change_time >= timeout) {
      co_return make_error(ETIME, "the etcd learner has made no progress for {} s", timeout / 1s);
    }
  }
}

Task<Status> Launcher::verify_learner(uint64_t commit_index) {
  while (true) {
    const StatusOr<MemberStatus> status = co_await member_.wait_until_serving();
    if (!status.ok()) co_return status.status();
    if (status->applied_index >= commit_index) break;
    co_await sleep_for(runtime_.clock, kStartPollInterval);
  }
  const StatusOr<Revision> revision = co_await member_.get_contents().verify_records();
  const Status status = add_context(revision.status(), "verify the copy from the etcd leader");
  co_return get_errno(status) == kDamageErrno ? status : make_retryable(status);
}

Task<Status> Launcher::supervise_member() {
  set_phase(Phase::kRunning);
  LDFS_CO_RETURN_IF_ERROR(delete_bootstrap_file());
  const Future<Status> result(runtime_.clock);
  TaskGroup tasks;
  tasks.spawn(forward_result(member_.maintain_data(), result));
  tasks.spawn(forward_result(watch_membership(), result));
  const Status status = co_await result;
  if (get_errno(status) == kDamageErrno) {
    log_error("the etcd data is damaged, so the member stops: {}", get_message(status));
    ++member_.get_health().damage_count;
  }
  co_return make_retryable(status);
}

Task<Status> Launcher::watch_membership() {
  Clock& clock = runtime_.clock;
  TimePoint hang_start_time = clock.now();
  for (TimePoint quorum_time = clock.now(); member_.is_running();) {
    const StatusOr<Members> members =
        co_await membership_.list_members(options_.local.get_client_url());
    if (members.ok() && member_.get_auditor().check_database().ok()) {
      set_ready(count_voters(*members) >= 2 || allows_single_voter());
    }
    const TimePoint request_time = clock.now();
    const Reports reports = co_await collect_reports();
    LDFS_CO_RETURN_IF_ERROR(check_not_outranked(reports, options_.local.name));
    if (is_only_cluster(reports)) set_peer_confirmation_time(request_time);
    if (members.ok()) {
      co_await update_membership(*members);
      hang_start_time = quorum_time = clock.now();
    }
    const bool has_quorum =
        clock.now() - quorum_time < kQuorumLossFactor * options_.election_timeout;
    member_.get_health().has_quorum = has_quorum;
    if (!has_quorum) co_await member_.pause_if_stalled_leader();
    if (!has_quorum && co_await is_restart_needed(reports, hang_start_time)) {
      co_return make_error(EAGAIN, "the member was stopped because it cannot regain a quorum");
    }
    co_await sleep_for(clock, is_ready_ ? kSupervisionInterval : kRetryInterval);
  }
  co_return make_exit_error();
}

// Removes the member of a removed manager, and records a new address of this manager. The next
// call repeats a change that fails.
Task<> Launcher::update_membership(Members members) {
  const ManagerEndpoints& local = options_.local;
  for (const MemberEntry& member : members) {
    if (member.id == member_.get_id() && member.peer_url != local.get_peer_url()) {
      std::ignore = co_await membership_.set_peer_url(local.get_client_url(), member.id,
                                                      local.get_peer_url());
    } else if (directory_.get_removed_names().contains(member.name) && count_voters(members) > 2) {
      std::ignore = co_await membership_.remove_member(local.get_client_url(), member.id);
      co_return;
    }
  }
}

// Returns whether the peers have a quorum of which the member is no part, or wait for it to stop.
// Advances `hang_start_time` while no etcd leader is reachable: the member then need not be hung, a
// learner could not replace it, and its vote is needed if that leader fails.
Task<bool> Launcher::is_restart_needed(Reports reports, TimePoint& hang_start_time) {
  Clock& clock = runtime_.clock;
  for (const ManagerEndpoints& peer : options_.peers) {
    const StatusOr<Members> members = co_await membership_.list_members(peer.get_client_url());
    if (!members.ok()) continue;
    if (std::ranges::count(*members, member_.get_id(), &MemberEntry::id) == 0) co_return true;
    if (!co_await is_leader_reachable(peer.get_client_url(), *members))
      hang_start_time = clock.now();
    co_return clock.now() - hang_start_time >= kHungMemberFactor* options_.election_timeout &&
        !(co_await membership_.check_quorum(options_.local.get_client_url())).ok();
  }
  hang_start_time = clock.now();
  co_return should_stop_for_recovery(reports);
}

Task<bool> Launcher::is_leader_reachable(std::string url, Members members) {
  const StatusOr<MemberStatus> status = co_await membership_.get_status(std::move(url));
  if (!status.ok()) co_return false;
  const auto leader = std::ranges::find(members, status->leader_id, &MemberEntry::id);
  if (leader == members.end()) co_return false;
  if (!(co_await membership_.get_status(leader->client_url)).ok()) co_return false;
  co_return co_await membership_.is_peer_url_reachable(leader->peer_url);
}

Task<Launcher::Reports> Launcher::collect_reports() {
  Reports reports = co_await peers_.collect_reports();
  for (const LauncherReport& report : reports) {
    const Status status = set_removed(report.name, false);
    if (!status.ok()) log_error("{}", get_message(status));
  }
  reports.insert(reports.begin(), make_report());
  co_return reports;
}

Status Launcher::set_removed(const std::string& name, bool is_removed) {
  LDFS_RETURN_IF_ERROR(directory_.set_removed(name, is_removed));
  const std::set<std::string>& names = directory_.get_removed_names();
  member_.get_health().removed_managers.assign(names.begin(), names.end());
  return OkStatus();
}

Status Launcher::delete_bootstrap_file() const {
  const std::filesystem::path& path = options_.bootstrap_path;
  if (access(path.c_str(), F_OK) != 0) return OkStatus();
  if (unlink(path.c_str()) != 0)
    return make_system_error(fmt::format("delete {:?}", path.string()));
  return sync_path(path.parent_path());
}

void Launcher::stop_member() {
  if (phase_ == Phase::kStopped) return;
  set_ready(false);
  member_.kill_process();
  set_phase(Phase::kStopped);
  set_peer_confirmation_time(TimePoint::min());
  const std::optional<std::filesystem::path> path = directory_.get_current_member();
  const StatusOr<LogSummary> log = path ? read_log_summary(*path) : LogSummary{};
  if (!log.ok()) log_error("the etcd log counts as empty: {}", get_message(log.status()));
  log_ = log.value_or(LogSummary{});
}

void Launcher::set_phase(Phase phase) {
  phase_ = phase;
  phase_id_ = runtime_.random.generate_uint64();
}

void Launcher::set_ready(bool is_ready) {
  if (std::exchange(is_ready_, is_ready) == is_ready) return;
  log_info("the etcd member is {}", is_ready ? "ready" : "no longer ready");
  on_readiness_change_(is_ready);
}

void Launcher::set_peer_confirmation_time(TimePoint time) {
  if (!options_.peers.empty()) member_.get_health().peer_confirmation_time = time;
}

bool Launcher::allows_single_voter() const {
  return std::ranges::all_of(options_.peers, [this](const ManagerEndpoints& peer) {
    return directory_.get_removed_names().contains(peer.name);
  });
}

LauncherReport Launcher::make_report() const {
  const std::set<std::string>& removed_names = directory_.get_removed_names();
  LauncherReport report{.name = options_.local.name,
                        .phase = phase_,
                        .phase_id = phase_id_,
                        .log = log_,
                        .is_damaged = is_damaged_,
                        .is_full = is_full_,
                        .may_bootstrap = !directory_.get_current_member() &&
                                         access(options_.bootstrap_path.c_str(), F_OK) == 0,
                        .manager_names = {options_.local.name},
                        .removed_names = {removed_names.begin(), removed_names.end()},
                        .origin = directory_.get_origin()};
  for (const ManagerEndpoints& peer : options_.peers) {
    report.manager_names.push_back(peer.name);
    report.peer_addresses.push_back(peer.launcher_address);
  }
  std::ranges::sort(report.manager_names);
  return report;
}

void Launcher::handle_frame(const std::shared_ptr<Connection>& connection, const Frame& frame) {
  const Status status = handle_request(*connection, frame);
  if (!status.ok()) connection->send_error(frame.request_id, status);
}

Status Launcher::handle_request(Connection& connection, const Frame& frame) {
  if (frame.type == GetLauncherReportRequest::kType) {
    connection.send_reply(frame.request_id, make_report());
    return OkStatus();
  }
  if (frame.type != RemoveManagerRequest::kType) return make_unknown_message_error(frame.type);
  const auto request = decode<RemoveManagerRequest>(frame.body);
  if (!request.ok()) return request.status();
  if (std::ranges::count(options_.peers, request->name, &ManagerEndpoints::name) == 0) {
    return make_error(ENOENT, "{:?} is not a peer of {}", request->name, options_.local.name);
  }
  LDFS_RETURN_IF_ERROR(set_removed(request->name, true));
  log_info("{} is removed", request->name);
  connection.send_reply(frame.request_id, EmptyReply{});
  return OkStatus();
}

}  // namespace ldfs::etcd
