#include "manager/role_controller.h"

#include <functional>
#include <set>

#include "common/log.h"
#include "namespace/entries.h"
#include "namespace/usage/quotas.h"
#include "protocol/request_outcome.h"

namespace ldfs {

LeaderServices::LeaderServices(ManagerContext& context, const LeaderElection& election,
                               NamespaceService& namespace_service, NamespaceLeader& names,
                               EncodingContext::FlushFunction flush)
    : controller({context.runtime.clock, context.options, context.key_value_store, context.store,
                  context.monitor, election, namespace_service, context.counters}),
      recorder(context),
      cells(context, recorder),
      deletion_mover(context.runtime.clock, names, controller.get_deletions()),
      usage_collector(context, names),
      encoder(context, names, cells, std::move(flush)) {}

RoleController::RoleController(ManagerContext& context, NamespaceCache& cache,
                               RevocationService& revocations, Manager::BallotHandler on_ballot)
    : context_(context),
      cache_(cache),
      revocations_(revocations),
      on_ballot_(std::move(on_ballot)),
      election_(clock_, context.key_value_store, context.options),
      names_(context, cache, make_leader_hooks()),
      lease_service_(context.runtime, context.key_value_store, names_, make_lease_options(),
                     make_deletion_hooks()),
      namespace_service_(context.runtime, names_, context.options.cluster_key,
                         make_namespace_hooks(), context.options.namespace_service) {}

Task<Status> RoleController::run() {
  Condition verification_finished(clock_);
  TaskGroup verification;
  while (true) {
    if (verification.empty()) verification.spawn(update_store_status(verification_finished));
    // A refresh queues behind the leader's placement transactions, so a renewal that waited for
    // it could miss `leader_timeout`. The leader then uses the previous result.
    if (!verification.empty()) {
      co_await verification_finished.wait_for(election_.get_round_interval() / 4);
    }
    while (!verification.empty() && !(leader_ && store_status_.ok())) {
      co_await verification_finished.wait();
    }
    if (get_errno(store_status_) == EPROTO) co_return store_status_;
    if (store_status_.ok() && is_serving()) {
      co_await election_.run_round(
          names_.is_impaired()
              ? 0
              : std::ranges::count_if(context_.monitor.get_view(), &ServerView::is_answering));
    }
    update_role();
    const bool awaits_servers = store_status_.ok() && !is_serving();
    co_await sleep_for(clock_, election_.get_round_interval() / (awaits_servers ? 5 : 1));
  }
}

// Nothing is served until a server quorum has confirmed that the data is current (P8).
Task<Status> RoleController::verify_store() {
  if (!has_started_) {
    LDFS_CO_RETURN_IF_ERROR(co_await context_.store.refresh());
    co_await context_.monitor.poll_all_servers();
    LDFS_CO_RETURN_IF_ERROR(co_await revocations_.sync_lists());
    has_started_ = true;
  }
  LDFS_CO_RETURN_IF_ERROR(co_await context_.history_guard.verify_history());
  if (!context_.get_state().is_current() || is_serving()) co_return OkStatus();
  const Ballot ballot = context_.get_state().lineage.history.ballot;
  if (on_ballot_) LDFS_CO_RETURN_IF_ERROR(on_ballot_(ballot));
  co_await context_.monitor.poll_all_servers();  // The heartbeats tell the servers the ballot.
  serving_ballot_ = ballot;
  acceptance_time_ = clock_.now();
  co_return OkStatus();
}

Task<> RoleController::update_store_status(Condition& finished) {
  store_status_ = co_await verify_store();
  finished.notify_all();
}

void RoleController::update_role() {
  const bool should_lead = election_.is_leader() && is_serving();
  if (should_lead && !leader_) {
    log_info("manager {:?} leads placement", context_.options.name);
    leader_.emplace(context_, election_, namespace_service_, names_,
                    [this] { return flush_changes(FlushLevel::kReplicated); });
  } else if (!should_lead && leader_) {
    log_info("manager {:?} no longer leads placement", context_.options.name);
    names_.stop_leading();
    leader_.reset();
  }
  const std::string address = find_other_leader_address();
  if (should_lead) {
    names_.take_lead();
    namespace_service_.take_lead();
  } else {
    namespace_service_.follow_leader(address);
  }
  if (!should_lead) {
    lease_service_.follow_leader(address);
  } else if (check_not_superseded().ok()) {
    lease_service_.take_lead(context_.get_state().lineage.history.ballot);
  } else {
    lease_service_.follow_leader("");  // No lease may expire while renewals are refused.
  }
  schedule_planning();
}

std::string RoleController::find_other_leader_address() const {
  const ManagerOptions& options = context_.options;
  const auto found = options.manager_addresses.find(election_.get_leader_name());
  const bool is_other =
      !leader_ && found != options.manager_addresses.end() && found->first != options.name;
  return is_other ? found->second : "";
}

void RoleController::schedule_planning() {
  if (leader_) leader_->controller.schedule_planning();
}

bool RoleController::is_serving() const {
  const PlacementState& state = context_.get_state();
  return state.is_current() && state.lineage.history.ballot == serving_ballot_;
}

StoreHealth RoleController::get_store_health() const {
  StoreHealth health = context_.key_value_store.get_health();
  health.used_bytes += read_counters(cache_).value_or(NamespaceCounters{}).byte_count;
  const AccountRecord root = read_account(cache_, {}).value_or(AccountRecord{});
  health.inode_count = root.usage.count_inodes() + 1;
  return health;
}

std::vector<QuotaEntry> RoleController::list_quotas() const {
  if (!names_.check_serving().ok()) return {};
  return ldfs::list_quotas(cache_).value_or(std::vector<QuotaEntry>());
}

Status RoleController::check_not_superseded() const {
  return context_.history_guard.check_not_superseded(
      acceptance_time_, context_.key_value_store.get_health().peer_confirmation_time);
}

Status RoleController::check_replication() const {
  const uint32_t replicas = context_.get_replicas();
  std::set<std::string_view> domains;
  for (const ServerView& server : context_.monitor.get_view()) {
    if (server.is_answering() && server.mode == ServerMode::kActive) {
      domains.insert(server.failure_domain);
    }
    if (domains.size() >= replicas) return OkStatus();
  }
  return make_outcome_error(RequestOutcome::kDeferred,
                            "the change needs servers in {} failure domains, but {} run", replicas,
                            domains.size());
}

LeaseOptions RoleController::make_lease_options() {
  const ManagerOptions& options = context_.options;
  return {options.cluster_key,    options.manager_addresses,
          options.lease_duration, 2 * options.leader_timeout,
          options.lease_limits,   [this] { return is_marker_discarded(); }};
}

// Only the leader calls them.
DeletionHooks RoleController::make_deletion_hooks() {
  return {.flush_namespace = [this] { return flush_changes(FlushLevel::kReplicatedUnlessFull); },
          .select_unstored_replacements =
              std::bind_front(&NamespaceLeader::select_unstored_replacements, &names_),
          .record_revision =
              [this](RecordLevel level) { return leader_.value().recorder.record_revision(level); },
          .on_files_deleted = [this] { leader_.value().deletion_mover.schedule_move(); }};
}

NamespaceLeaderHooks RoleController::make_leader_hooks() {
  return {
      .journal = {.record_revision =
                      [this] {
                        return leader_.value().recorder.record_revision(RecordLevel::kEveryQuorum);
                      },
                  .delete_inodes =
                      [this](InodeSet inodes) {
                        return leader_.value().controller.get_deletions().delete_inodes(
                            std::move(inodes));
                      },
                  .is_deletion_recorded =
                      [this](InodeId inode) {
                        return leader_ && !leader_->controller.get_deletions()
                                               .select_delivered({{{inode, inode + 1}}})
                                               .empty();
                      }},
      .check_leadership = [this] {
        return election_.has_recent_renewal()
                   ? check_not_superseded()
                   : make_error(EAGAIN, "the leader has not reached etcd recently");
      }};
}

NamespaceHooks RoleController::make_namespace_hooks() {
  return {
      // It visits every group, and runs for each request.
      .get_group_count =
          [this, revision = Revision{}, count = uint32_t{}]() mutable {
            const PlacementState& state = context_.get_state();
            if (revision != state.map.get_revision()) count = state.get_started_group_count();
            revision = state.map.get_revision();
            return count;
          },
      .on_files_unlinked = std::bind_front(&LeaseService::report_unlinked_files, &lease_service_),
      .flush_changes = std::bind_front(&RoleController::flush_changes, this),
      .prepare_flush = std::bind_front(&RoleController::prepare_flush, this),
      .check_journal_space = std::bind_front(&NamespaceLeader::check_journal_space, &names_),
      .is_creation_stored = std::bind_front(&NamespaceLeader::is_creation_stored, &names_),
      .get_max_bytes =
          [this] {
            const StoreHealth store = context_.key_value_store.get_health();
            return subtract_saturating(store.limit_bytes, store.used_bytes);
          },
      .sync_usage = [this] { return leader_.value().usage_collector.request_sync(); },
      .encodings = {.poll_job =
                        [this](const FileLayout& layout, uint64_t job_id) {
                          return leader_.value().encoder.poll_job(layout, job_id);
                        },
                    .check_groups = std::bind_front(check_file_groups, std::cref(context_)),
                    .get_replicas = [this] { return context_.get_replicas(); }},
      .get_generation_number = [this] { return names_.get_generation_number().load(); }};
}

Status RoleController::prepare_flush(FlushLevel level) {
  if (level != FlushLevel::kAnyWritableGroup) LDFS_RETURN_IF_ERROR(check_replication());
  return names_.prepare_flush(level);
}

// Managers with other data read the journal once this one's confirmations have expired.
Task<Status> RoleController::flush_changes(FlushLevel level, FileRemoval removal) {
  LDFS_CO_RETURN_IF_ERROR(co_await names_.flush_frames(level, removal));
  const Status status = check_not_superseded();
  co_return status.ok() ? status
                        : make_outcome_status(RequestOutcome::kUnknown, get_message(status));
}

bool RoleController::is_marker_discarded() const {
  const std::vector<GroupEntry>& groups = context_.get_state().map.get_groups();
  return !groups.empty() && groups.front().first_inode > ExpiryMarker::kLayout.inode;
}

}  // namespace ldfs
