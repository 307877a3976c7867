#include "manager/manager.h"

#include <absl/algorithm/container.h>

#include "common/log.h"
#include "lease/lease_service.h"
#include "manager/placement_controller.h"
#include "manager/recovery/allocation_check.h"
#include "manager/recovery/copy_flusher.h"
#include "manager/recovery/history_guard.h"
#include "manager/recovery/revision_recorder.h"
#include "manager/revocation_service.h"
#include "manager/server_registry.h"
#include "manager/status_report.h"
#include "manager/store_status.h"
#include "protocol/data_messages.h"
#include "protocol/message_rules.h"
#include "transport/acceptor.h"
#include "transport/connection_list.h"
#include "transport/serve_request.h"

namespace ldfs {

class Manager::Implementation {
 public:
  Implementation(Runtime runtime, KeyValueStore& store, ManagerOptions options,
                 BallotHandler on_ballot)
      : runtime_(runtime),
        options_(std::move(options)),
        on_ballot_(std::move(on_ballot)),
        key_value_store_(store),
        store_(runtime.clock, store, options_.cluster_key.cluster_id,
               [this] { monitor_.handle_state_change(); }),
        monitor_(runtime, options_, store_.get_state(), [this] { schedule_planning(); }),
        history_guard_(runtime, options_, store_, monitor_),
        registry_(store_, monitor_),
        allocation_guard_(runtime, store, store_, monitor_),
        revocations_(runtime.clock, store, monitor_,
                     [this](const auto& ids) {
                       if (acceptor_) acceptor_->revoke_credentials(ids);
                     }),
        election_(runtime.clock, store, options_),
        lease_service_(runtime, store,
                       {options_.cluster_key, options_.manager_addresses, options_.lease_duration,
                        2 * options_.leader_timeout, options_.lease_limits,
                        [this] { return is_marker_discarded(); }},
                       make_deletion_hooks()),
        namespace_service_(runtime, store, options_.cluster_key, make_namespace_hooks(),
                           options_.namespace_service) {
    monitor_.set_position_handler(
        std::bind_front(&HistoryGuard::handle_positions, &history_guard_));
  }

  Task<Status> run() {
    auto acceptor =
        Acceptor::listen(runtime_, {options_.listen_address, options_.cluster_key},
                         std::bind_front(&ConnectionList::add_connection, &connections_));
    if (!acceptor.ok()) co_return acceptor.status();
    acceptor_ = *std::move(acceptor);
    Condition verification_finished(runtime_.clock);
    TaskGroup verification;
    while (true) {
      if (verification.empty()) verification.spawn(update_store_status(verification_finished));
      // A refresh queues behind the leader's placement transactions, so a renewal that waited for
      // it could miss `leader_timeout`. The leader then uses the previous result.
      if (!verification.empty()) {
        co_await verification_finished.wait_for(election_.get_round_interval() / 4);
      }
      while (!verification.empty() && !(controller_ && store_status_.ok())) {
        co_await verification_finished.wait();
      }
      if (get_errno(store_status_) == EPROTO) co_return store_status_;
      if (store_status_.ok() && is_serving()) {
        co_await election_.run_round(
            std::ranges::count_if(monitor_.get_view(), &ServerView::is_answering));
      }
      update_role();
      const bool awaits_servers = store_status_.ok() && !is_serving();
      co_await sleep_for(runtime_.clock, election_.get_round_interval() / (awaits_servers ? 5 : 1));
    }
  }

  ManagerMetrics get_metrics() const {
    return {counters_, request_count_, connections_.size(),
            build_status(store_.get_state(), store_status_)};
  }

 private:
  NamespaceHooks make_namespace_hooks() {
    return {
        .get_group_count = [this] { return store_.get_state().get_started_group_count(); },
        .on_files_unlinked = std::bind_front(&LeaseService::report_unlinked_files, &lease_service_),
        .flush_changes = std::bind_front(&Implementation::flush_changes, this),
        .check_replication = [this] { return check_replication(); }};
  }

  Task<Status> flush_changes(FlushLevel level) {
    co_return (co_await flusher_.flush_changes({level})).status();
  }

  Status check_replication() const {
    const uint32_t replicas = store_.get_state().get_replicas(options_.replicas);
    std::set<std::string_view> domains;
    for (const ServerView& server : monitor_.get_view()) {
      if (server.is_answering() && server.mode == ServerMode::kActive) {
        domains.insert(server.failure_domain);
      }
      if (domains.size() >= replicas) return OkStatus();
    }
    // Only the leader's links matter, so a follower does not hold the request.
    return make_error(copier_ ? EINPROGRESS : ERESTART,
                      "the change needs servers in {} failure domains, but {} run", replicas,
                      domains.size());
  }

  bool is_marker_discarded() const {
    const std::vector<GroupEntry>& groups = store_.get_state().map.get_groups();
    return !groups.empty() && groups.front().first_inode > ExpiryMarker::kLayout.inode;
  }

  // Only the leader calls them.
  DeletionHooks make_deletion_hooks() {
    return {.flush_namespace_copy =
                [this](FlushLevel level) { return copier_.value().flush_changes(level); },
            .record_revision =
                [this](RecordLevel level) { return recorder_.value().record_revision(level); },
            .announce_deletions =
                [this](InodeSet inodes) {
                  return announce_deletions(runtime_.clock, monitor_, std::move(inodes),
                                            options_.failure_timeout / 2);
                }};
  }

  bool is_serving() const {
    const PlacementState& state = store_.get_state();
    return state.is_current() && state.lineage.history.ballot == serving_ballot_;
  }

  Status check_not_superseded() const {
    return history_guard_.check_not_superseded(
        acceptance_time_, key_value_store_.get_health().peer_confirmation_time);
  }

  // Nothing is served until a server quorum has confirmed that the data is current (P8).
  Task<Status> verify_store() {
    if (!has_started_) {
      LDFS_CO_RETURN_IF_ERROR(co_await store_.refresh());
      co_await monitor_.poll_all_servers();
      LDFS_CO_RETURN_IF_ERROR(co_await allocation_guard_.start());
      LDFS_CO_RETURN_IF_ERROR(co_await revocations_.sync_lists());
      has_started_ = true;
    }
    LDFS_CO_RETURN_IF_ERROR(co_await history_guard_.verify_history());
    if (!store_.get_state().is_current() || is_serving()) co_return OkStatus();
    const Ballot ballot = store_.get_state().lineage.history.ballot;
    if (on_ballot_) LDFS_CO_RETURN_IF_ERROR(on_ballot_(ballot));
    co_await monitor_.poll_all_servers();  // The heartbeats tell the servers the ballot.
    serving_ballot_ = ballot;
    acceptance_time_ = runtime_.clock.now();
    co_return OkStatus();
  }

  Task<> update_store_status(Condition& finished) {
    store_status_ = co_await verify_store();
    finished.notify_all();
  }

  void update_role() {
    const bool should_lead = election_.is_leader() && is_serving();
    if (should_lead && !controller_) {
      log_info("manager {:?} leads placement", options_.name);
      controller_.emplace(
          PlacementController::Dependencies{runtime_.clock, options_, key_value_store_, store_,
                                            monitor_, election_, namespace_service_, counters_});
      copier_.emplace(runtime_.clock, options_, key_value_store_, store_, monitor_);
      recorder_.emplace(runtime_.clock, options_, store_, monitor_, history_guard_);
    } else if (!should_lead && controller_) {
      log_info("manager {:?} no longer leads placement", options_.name);
      controller_.reset();
      flusher_.set_leader("", nullptr);
      copier_.reset();
      recorder_.reset();
    }
    flusher_.set_leader(election_.get_leader_name(), copier_ ? &*copier_ : nullptr);
    if (!should_lead) {
      lease_service_.follow_leader(election_.get_leader_name());
    } else if (check_not_superseded().ok()) {
      lease_service_.take_lead();
    } else {
      lease_service_.follow_leader("");  // No lease may expire while renewals are refused.
    }
    schedule_planning();
  }

  void schedule_planning() {
    if (controller_) controller_->schedule_planning();
  }

  void dispatch(const std::shared_ptr<Connection>& connection, const Frame& frame) {
    ++request_count_;
    if (const Status status = check_request(connection->get_peer_identity().role, frame.type);
        !status.ok()) {
      connection->send_error(frame.request_id, status);
    } else if (frame.type >= MessageType::kLookup) {
      if (lease_service_.try_serve(connection, frame)) return;
      namespace_service_.handle_frame(connection, frame);
    } else if (!try_serve<GetRoutesRequest>(connection, frame) &&
               !try_serve<RegisterServerRequest>(connection, frame) &&
               !try_serve<FlushNamespaceCopyRequest>(connection, frame) &&
               !try_serve<AdmitServerRequest>(connection, frame) &&
               !try_serve<GetStatusRequest>(connection, frame) &&
               !try_serve<RevokeCredentialRequest>(connection, frame) &&
               !try_serve<SyncRevocationsRequest>(connection, frame) &&
               !try_serve<SetServerModeRequest>(connection, frame) &&
               !try_serve<AcceptDataLossRequest>(connection, frame)) {
      connection->reject_message(frame);
    }
  }

  Status check_request(Role role, MessageType type) const {
    LDFS_RETURN_IF_ERROR(check_message_sender(type, role));
    if (type == MessageType::kGetStatus) return OkStatus();
    if (store_.get_state().is_rolled_back) return make_rollback_error();
    if (is_serving() && type >= MessageType::kLookup) return check_not_superseded();
    // An admission or a removal can complete a server quorum.
    if (is_serving() || (has_started_ && (type == MessageType::kAdmitServer ||
                                          type == MessageType::kSetServerMode))) {
      return OkStatus();
    }
    return make_error(
        EAGAIN, "manager {:?} {}", options_.name,
        has_started_ ? "waits for a server quorum; see `ldfs status`" : "is starting");
  }

  template <typename Request>
  bool try_serve(const std::shared_ptr<Connection>& connection, const Frame& frame) {
    if (frame.type != Request::kType) return false;
    tasks_.spawn(serve_request<Request>(
        connection, frame, [this](Request request) { return handle_request(std::move(request)); }));
    return true;
  }

  // The copy may be a round old, and it still serves while etcd is down. Servers have newer routes.
  Task<StatusOr<RouteDelta>> handle_request(GetRoutesRequest request) {
    co_return store_.get_state().map.get_routes(request.known_revision);
  }

  Task<StatusOr<AdmitServerReply>> handle_request(AdmitServerRequest request) {
    return history_guard_.admit_server(std::move(request));
  }

  Task<StatusOr<RegisterServerReply>> handle_request(RegisterServerRequest request) {
    return registry_.register_server(std::move(request));
  }

  Task<StatusOr<EmptyReply>> handle_request(SetServerModeRequest request) {
    LDFS_CO_RETURN_IF_ERROR((co_await registry_.set_server_mode(std::move(request))).status());
    // A recovery takes the modes from the copy. They must also change while no server can store it.
    const FlushNamespaceCopyRequest flush{FlushLevel::kRunningServers,
                                          /*includes_server_modes=*/true};
    if (is_serving()) (co_await flusher_.flush_changes(flush)).IgnoreError();
    co_return EmptyReply{};
  }

  Task<StatusOr<FlushNamespaceCopyReply>> handle_request(FlushNamespaceCopyRequest request) {
    if (request.includes_server_modes) LDFS_CO_RETURN_IF_ERROR(co_await store_.refresh());
    co_return co_await flusher_.handle_request(request);
  }

  Task<StatusOr<RevokeCredentialReply>> handle_request(RevokeCredentialRequest request) {
    StatusOr<RevokeCredentialReply> reply = co_await revocations_.handle_request(request);
    // The servers then refuse older data. A revocation must also work while none can store it.
    if (reply.ok()) (co_await flush_changes(FlushLevel::kRunningServers)).IgnoreError();
    co_return reply;
  }

  Task<StatusOr<SyncRevocationsReply>> handle_request(SyncRevocationsRequest request) {
    return revocations_.handle_request(std::move(request));
  }

  Task<StatusOr<ClusterStatus>> handle_request(GetStatusRequest /*request*/) {
    const TimePoint start_time = runtime_.clock.now();
    const Duration timeout = std::min<Duration>(2 * options_.failure_timeout, 3s);
    Status store_status =
        co_await run_with_timeout(runtime_.clock, store_.refresh(), timeout,
                                  make_error(ETIMEDOUT, "no reply in {} ms", timeout / 1ms));
    if (!is_serving()) store_status.Update(store_status_);
    if (store_status.ok() && copier_ && !copier_->has_first_copy() &&
        store_.get_state().get_started_group_count() != 0 && check_replication().ok()) {
      (co_await flush_for_status()).IgnoreError();
    }
    // A copy, so that the heartbeats are at least as new as the entries that they are held against.
    const PlacementState state = store_.get_state();
    const auto poll_servers = [](ServerMonitor& monitor) -> Task<bool> {
      co_await monitor.poll_all_servers();
      co_return true;
    };
    const bool has_all_answers =
        co_await run_with_timeout(runtime_.clock, poll_servers(monitor_),
                                  start_time + kMaxStatusWaitTime - runtime_.clock.now(), false);
    ClusterStatus status = build_status(state, store_status);
    if (!has_all_answers)
      add_silent_servers(state, monitor_.get_view(), options_, start_time, status);
    co_await count_namespace_copies(status);
    co_return status;
  }

  Task<StatusOr<FlushNamespaceCopyReply>> flush_for_status() {
    const FlushNamespaceCopyRequest flush{FlushLevel::kRunningServers,
                                          /*includes_server_modes=*/true};
    return run_with_timeout(runtime_.clock, flusher_.flush_changes(flush),
                            std::min<Duration>(options_.failure_timeout / 2, 500ms),
                            make_error(EAGAIN, "the leader has not answered"));
  }

  // `ldfs server drain` waits until the server holds nothing. Only the leader knows the holders.
  Task<> count_namespace_copies(ClusterStatus& status) {
    std::vector<ServerId> servers;
    for (ServerId id = 0; id < status.servers.size(); ++id) {
      if (status.servers[id].mode == ServerMode::kDraining &&
          monitor_.get_view()[id].is_answering()) {
        servers.push_back(id);
      }
    }
    if (servers.empty()) co_return;
    StatusOr<FlushNamespaceCopyReply> reply = make_error(EAGAIN, "the manager does not serve");
    if (copier_) {
      reply = FlushNamespaceCopyReply{copier_->list_needed_servers()};
    } else if (is_serving()) {
      reply = co_await flush_for_status();
    }
    for (const ServerId id : servers) {
      if (!reply.ok() || absl::c_linear_search(reply->needed_servers, id))
        ++status.servers[id].holder_count;
    }
  }

  Task<StatusOr<AcceptDataLossReply>> handle_request(AcceptDataLossRequest request) {
    LDFS_CO_RETURN_IF_ERROR(co_await store_.refresh());
    co_await monitor_.poll_all_servers();
    if (!controller_) co_return make_error(EAGAIN, "manager {:?} is not the leader", options_.name);
    const TimePoint deadline = runtime_.clock.now() + options_.request_timeout;
    std::vector<GroupEntry> lost_groups = store_.get_state().map.get_groups();
    std::erase_if(lost_groups, [&](const GroupEntry& group) {
      return !is_data_lost(group, monitor_.get_view());
    });
    const size_t remaining_count = std::erase_if(lost_groups, [&](const GroupEntry& group) {
      return !request.server_names.empty() && !is_lost_with_servers(group, request.server_names);
    });
    for (const GroupEntry& group : lost_groups) {
      for (const Member& member : group.write_members) {
        if (!history_guard_.is_disk_registering(member)) continue;
        co_return make_error(EBUSY,
                             "server {:?} is starting on a disk of group {}; see `ldfs status`",
                             monitor_.get_view()[member.server].name, group.id);
      }
    }
    for (const GroupEntry& group : lost_groups) controller_->accept_data_loss(group.id, deadline);
    for (const GroupEntry& group : lost_groups) {
      while (store_.get_state().map.get_groups()[group.id].first_epoch == group.first_epoch) {
        if (runtime_.clock.now() >= deadline) {
          co_return make_error(EBUSY, "group {} did not restart; see `ldfs status`", group.id);
        }
        co_await sleep_for(runtime_.clock, options_.heartbeat_interval);
      }
    }
    co_return AcceptDataLossReply{static_cast<uint32_t>(lost_groups.size()),
                                  static_cast<uint32_t>(remaining_count)};
  }

  // Returns whether the servers `names`, with the removed ones, explain the loss of `group`. Each
  // record was on `replicas` disks, so otherwise a further disk is missing, and may be unmounted.
  bool is_lost_with_servers(const GroupEntry& group, const std::vector<std::string>& names) const {
    const ClusterView& view = monitor_.get_view();
    const auto is_named = [&](ServerId id) { return absl::c_linear_search(names, view[id].name); };
    const auto is_removed = [&](ServerId id) {
      return is_named(id) || view[id].mode == ServerMode::kRemoved;
    };
    const auto may_be_unmounted = [&](const Member& member) {
      return view[member.server].has_lost_disk(member) && !is_removed(member.server);
    };
    const std::vector<ServerId> servers = list_copy_servers(group);
    return absl::c_any_of(servers, is_named) &&
           absl::c_count_if(servers, is_removed) >=
               store_.get_state().get_replicas(options_.replicas) &&
           absl::c_none_of(group.write_members, may_be_unmounted);
  }

  // A removed or draining server is no replica of the namespace, even while it has groups.
  std::optional<Problem> find_needed_removed_server() const {
    const Status status = check_replication();
    for (const ServerView& server : monitor_.get_view()) {
      if (status.ok() || server.mode == ServerMode::kActive || !server.is_answering()) continue;
      return Problem{
          fmt::format("creates and renames wait, and server {} does not count, because it is {}",
                      server.name, server.mode == ServerMode::kRemoved ? "removed" : "draining"),
          fmt::format("run `ldfs server resume {}`, or start or add another server", server.name)};
    }
    return std::nullopt;
  }

  ClusterStatus build_status(const PlacementState& state, const Status& store_status) const {
    ClusterStatus status = build_cluster_status(state, monitor_.get_view(), options_, store_status);
    add_store_health(key_value_store_.get_health(), status);
    status.is_leader = controller_.has_value() && store_status.ok();
    status.failover_count = counters_.failover_count;
    if (status.health == Health::kOk && copier_ && !copier_->has_first_copy()) {
      status.health = Health::kDegraded;
      status.problems.push_back(
          {"the new leader is writing the servers' copy of the namespace", "none needed"});
    }
    if (status.health == Health::kOk && copier_ && copier_->lacks_replicas()) {
      status.health = Health::kDegraded;
    }
    if (auto problem = copier_ ? copier_->find_problem() : std::nullopt) {
      status.problems.push_back(*std::move(problem));
    }
    if (const Status refusal = check_not_superseded(); is_serving() && !refusal.ok()) {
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
    std::ranges::move(history_guard_.list_problems(), std::back_inserter(status.problems));
    return status;
  }

  Runtime runtime_;
  ManagerOptions options_;
  BallotHandler on_ballot_;
  KeyValueStore& key_value_store_;
  PlacementCounters counters_;
  uint64_t request_count_ = 0;
  bool has_started_ = false;
  Ballot serving_ballot_ = 0;
  TimePoint acceptance_time_;  // A server quorum had accepted `serving_ballot_` by then.
  Status store_status_ = make_error(EAGAIN, "the manager is starting");
  PlacementStore store_;
  ServerMonitor monitor_;
  HistoryGuard history_guard_;
  ServerRegistry registry_;
  AllocationGuard allocation_guard_;
  RevocationService revocations_;
  LeaderElection election_;
  CopyFlusher flusher_{runtime_, options_};
  LeaseService lease_service_;
  NamespaceService namespace_service_;
  std::optional<PlacementController> controller_;
  std::optional<NamespaceCopier> copier_;
  std::optional<RevisionRecorder> recorder_;
  ConnectionList connections_{options_.max_client_connections,
                              std::bind_front(&Implementation::dispatch, this)};
  std::unique_ptr<Acceptor> acceptor_;
  TaskGroup tasks_;
};

Manager::Manager(Runtime runtime, KeyValueStore& store, ManagerOptions options,
                 BallotHandler on_ballot)
    : implementation_(std::make_unique<Implementation>(runtime, store, std::move(options),
                                                       std::move(on_ballot))) {}

Manager::~Manager() = default;

Task<Status> Manager::run() { return implementation_->run(); }

ManagerMetrics Manager::get_metrics() const { return implementation_->get_metrics(); }

}  // namespace ldfs
