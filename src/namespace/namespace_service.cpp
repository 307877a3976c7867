#include "namespace/namespace_service.h"

#include "common/hash.h"
#include "common/probe.h"
#include "common/recent_map.h"
#include "namespace/change_footprint.h"
#include "namespace/change_forwarding.h"
#include "namespace/inode_allocator.h"
#include "namespace/permissions.h"
#include "namespace/request_executor.h"
#include "namespace/session_results.h"
#include "namespace/unlinked_files.h"
#include "namespace/usage/accounts.h"
#include "namespace/write_report_queue.h"
#include "protocol/request_outcome.h"
#include "transport/leader_channel.h"
#include "transport/serve_request.h"

namespace ldfs {
namespace {

// Between the attempts of a request that is deferred, or that no leader has taken.
constexpr Duration kWaitPollInterval = 50ms;
constexpr Duration kMaxWaitTime = 5s;
// Enough for a client's lookups and its next attempt. A dead client delays an open this long.
constexpr Duration kMaxPendingRemovalTime = 1s;

bool is_outdated(const Status& status) { return get_errno(status) == kOutdatedAttemptError; }

bool ends_call(const Status& status) {
  return get_outcome(status) == RequestOutcome::kFinal && !is_outdated(status);
}

// Returns the reading of this manager's clock that `request` has, if any.
template <typename Request>
std::optional<Duration> find_clock_reading([[maybe_unused]] const Request& request) {
  if constexpr (requires { request.timing; }) {
    if (request.timing) return request.timing->manager_time;
  }
  if constexpr (requires { request.id; }) return request.id.manager_time;
  return std::nullopt;
}

// Whether the result must be stored. A first attempt that is safe to repeat needs no record, which
// keeps concurrent opens of one file to a single put. A resend always needs one, so that an earlier
// attempt that is still in flight has no effect.
template <typename Request>
bool needs_stored_result(const Request& request, const StatusOr<typename Request::Reply>& reply) {
  if (!ends_call(reply.status())) return false;
  if constexpr (std::is_same_v<Request, OpenRequest>) {
    return request.parameters.creates &&
           (request.id.is_resend || (reply.ok() && reply->is_created));
  }
  return request.id.is_resend || reply.ok();
}

// Returns how durable a change must be before `reply` acknowledges it, also for a resend. A rename
// publishes a checkpoint, so it waits even for space. Only the unlink of a file's last name is
// acknowledged without space, because the servers record its deletion in preallocated files. Times
// that `close` sets are not flushed.
template <typename Request>
std::optional<FlushLevel> get_flush_level([[maybe_unused]] const Request& request,
                                          [[maybe_unused]] const typename Request::Reply& reply) {
  if constexpr (std::is_same_v<Request, OpenRequest>) {
    if (reply.is_created) return FlushLevel::kReplicatedOrRefused;
  }
  // A namespace that is rebuilt from the servers must not show a written file as clean.
  if constexpr (requires { reply.capability; }) {
    if (reply.capability.encoding_generation != 0) return FlushLevel::kReplicated;
  }
  if constexpr (requires { reply.is_applied; }) {
    if (!reply.is_applied) return std::nullopt;
  }
  if (std::is_same_v<Request, RenameRequest>) return FlushLevel::kReplicated;
  if (std::is_same_v<Request, RemoveEntryRequest>) return FlushLevel::kAnyWritableGroup;
  if (std::is_same_v<Request, CreateEntryRequest> || std::is_same_v<Request, LinkEntryRequest> ||
      std::is_same_v<Request, SetExtendedAttributeRequest> ||
      std::is_same_v<Request, SetAttributesRequest> || std::is_same_v<Request, SetQuotaRequest>) {
    return FlushLevel::kReplicatedOrRefused;
  }
  return std::nullopt;
}

// Returns 0 unless `reply` is that of a create.
InodeId find_new_inode(const auto& /*reply*/) { return 0; }
InodeId find_new_inode(const OpenReply& reply) {
  return reply.is_created ? reply.attributes.layout.inode : 0;
}

// Removals and changes of the owner work whatever the limits are.
template <typename Request>
constexpr QuotaCheck kQuotaCheck =
    std::is_same_v<Request, OpenRequest> || std::is_same_v<Request, CreateEntryRequest> ||
            std::is_same_v<Request, RenameRequest>
        ? QuotaCheck::kEnforce
        : QuotaCheck::kSkip;

}  // namespace

class NamespaceService::Implementation {
 public:
  Implementation(Runtime runtime, NamespaceStore& store, const ClusterKey& cluster_key,
                 NamespaceHooks hooks, const NamespaceOptions& options)
      : clock_(runtime.clock),
        store_(store),
        cluster_key_(cluster_key),
        hooks_(std::move(hooks)),
        leader_(runtime, cluster_key),
        unlink_report_(runtime.clock,
                       [this] { hooks_.on_files_unlinked(std::exchange(unlinked_files_, {})); }) {
    tasks_.spawn(
        expire_sessions(clock_, store_, options.session_retention, [this] { return is_leader_; }));
  }

  void set_role(bool is_leader, const std::string& leader_address) {
    is_leader_ = is_leader;
    leader_.set_address(leader_address);
    update_change_order();
  }

  Status admit_opens(const NamespaceView& view) {
    StatusOr<std::vector<ChangeSubject>> subjects = list_written_subjects(view);
    LDFS_RETURN_IF_ERROR(subjects.status());
    return update_change_order().admit_change({*std::move(subjects)}, {clock_.now()}, clock_.now());
  }

  // Returns false if `frame` is none of `Requests`.
  template <typename... Requests>
  bool dispatch_frame(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame) {
    return (start_request<Requests>(connection, frame) || ...);
  }

  // Returns false if `frame` is no ForwardedChange of one of `Requests`.
  template <typename... Requests>
  bool dispatch_forwarded_change(const std::shared_ptr<ReplyChannel>& connection,
                                 const Frame& frame) {
    if (frame.type != MessageType::kForwardChange) return false;
    const auto header = decode<ForwardedChangeHeader>(frame.body);
    return header.ok() && ((header->request_type == Requests::kType &&
                            start_request<ForwardedChange<Requests>>(connection, frame)) ||
                           ...);
  }

  Task<StatusOr<InodeId>> allocate_inode_boundary() { return store_.execute(allocate_inode); }

 private:
  template <typename Request>
  bool start_request(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame) {
    if (frame.type != Request::kType) return false;
    tasks_.spawn(serve_request<Request>(
        connection, frame, [this, &peer = *connection, time = frame.arrival_time](Request request) {
          return compute_reply(peer, std::move(request), time);
        }));
    return true;
  }

  Task<StatusOr<ReadManagerClockReply>> compute_reply(ReplyChannel& /*connection*/,
                                                      ReadManagerClockRequest /*request*/,
                                                      TimePoint /*arrival_time*/) {
    co_return ReadManagerClockReply{clock_.now().time_since_epoch()};
  }

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> compute_reply(ReplyChannel& connection,
                                                        ForwardedChange<Request> change,
                                                        TimePoint arrival_time) {
    change.origin.wait_time += clock_.now() - arrival_time;
    co_return co_await run_attempt(connection, change.origin, change.request);
  }

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> compute_reply(ReplyChannel& connection, Request request,
                                                        TimePoint arrival_time) {
    RequestOrigin origin{.identity = connection.get_peer_identity(),
                         .session = connection.get_session(),
                         .min_send_time = find_clock_reading(request)};
    if (origin.min_send_time > clock_.now().time_since_epoch())
      co_return make_error(EINVAL, "manager_time is in the future");
    RequestOutcome total_outcome = RequestOutcome::kNotApplied;
    for (;; co_await sleep_for(clock_, kWaitPollInterval)) {
      origin.wait_time = clock_.now() - arrival_time;
      if (const Status status = check_call(connection, request, origin.wait_time); !status.ok()) {
        co_return get_outcome(status) == RequestOutcome::kFinal
            ? status
            : make_outcome_status(total_outcome, get_message(status));
      }
      const bool is_forwarded = !is_leader_;
      auto reply = co_await (is_forwarded ? forward_attempt(connection, origin, request)
                                          : run_attempt(connection, origin, request));
      const RequestOutcome outcome = get_outcome(reply.status());
      // The client must learn that its next attempt is a resend.
      if (is_outdated(reply.status()) && total_outcome == RequestOutcome::kUnknown)
        co_return make_outcome_status(total_outcome, get_message(reply.status()));
      // After a failure of its own store, a manager sends the client to the next.
      if (outcome == RequestOutcome::kFinal ||
          (outcome == RequestOutcome::kUnknown && !is_forwarded)) {
        co_return reply;
      }
      if (outcome == RequestOutcome::kUnknown) {
        total_outcome = outcome;
        if constexpr (requires { request.id; }) request.id.is_resend = true;
      }
      if (clock_.now() - arrival_time >= kMaxWaitTime) {
        co_return make_outcome_status(total_outcome, get_message(reply.status()));
      }
    }
  }

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> forward_attempt(ReplyChannel& connection,
                                                          const RequestOrigin& origin,
                                                          const Request& request) {
    const std::shared_ptr<Channel> leader = leader_.find_channel();
    if (!leader) co_return make_outcome_status(RequestOutcome::kNotApplied, "no manager leads");
    hit_probe<"namespace.change_forwarded">();
    auto reply = co_await forward_change(
        clock_, leader, ForwardedChange<Request>{.origin = origin, .request = request},
        kMaxWaitTime);
    if (get_outcome(reply.status()) == RequestOutcome::kFinal) {
      connection.send(LeaderHint{leader->get_address()});
    }
    co_return reply;
  }

  // Fails if the caller no longer waits, because the request could then replace a younger change.
  template <typename Request>
  Status check_call(const ReplyChannel& connection, [[maybe_unused]] const Request& request,
                    [[maybe_unused]] Duration wait_time) const {
    if (connection.is_closed()) return make_error(ECONNRESET, "the client has disconnected");
    bool has_timed_out = false;
    if constexpr (requires { request.id; }) has_timed_out = wait_time >= request.id.timeout;
    if constexpr (requires { request.timing; }) {
      if (const std::optional<CallTiming>& timing = request.timing) {
        const Duration elapsed = clock_.now().time_since_epoch() - timing->manager_time;
        if (elapsed < 0s) return make_error(EINVAL, "manager_time is in the future");
        has_timed_out |= elapsed >= timing->min_timeout;
      }
    }
    if (!has_timed_out) return OkStatus();
    return make_outcome_status(RequestOutcome::kNotApplied, "the call has timed out");
  }

  // A former leader's transaction may still commit, and is as safe as any other.
  Status check_leadership() const {
    if (is_leader_) return OkStatus();
    return make_outcome_status(RequestOutcome::kNotApplied, "the manager does not lead");
  }

  Task<StatusOr<EmptyReply>> run_attempt(const ReplyChannel& /*connection*/,
                                         const RequestOrigin& /*origin*/,
                                         const ReportWritesRequest& request) {
    LDFS_CO_RETURN_IF_ERROR(check_leadership());
    LDFS_CO_RETURN_IF_ERROR(co_await write_reports_.add_report(request));
    // The server forgets the writes, so their times must survive the loss of the managers' data.
    if (hooks_.flush_changes)
      LDFS_CO_RETURN_IF_ERROR(
          co_await hooks_.flush_changes(FlushLevel::kReplicatedUnlessFull, FileRemoval{}));
    co_return EmptyReply{};
  }

  Task<StatusOr<SyncUsageReply>> run_attempt(const ReplyChannel& /*connection*/,
                                             const RequestOrigin& /*origin*/,
                                             const SyncUsageRequest& /*request*/) {
    LDFS_CO_RETURN_IF_ERROR(check_leadership());
    co_return SyncUsageReply{hooks_.sync_usage && co_await hooks_.sync_usage()};
  }

  void record_time_change(const SetAttributesRequest& request, const StatusOr<Attributes>& reply) {
    if (reply.ok() && reply->is_regular_file() && request.changes.modification_time)
      time_changes_.add_change(*reply, clock_.now(), /*is_final=*/true);
  }

  Task<Status> record_write(InodeId inode, LastWrite write) {
    const Identity identity{.role = Role::kServer};
    const User user;
    const auto operation = [&](NamespaceView& view) {
      LDFS_RETURN_IF_ERROR(check_leadership());
      return RequestExecutor(view, {.cluster_key = cluster_key_,
                                    .identity = identity,
                                    .user = user,
                                    .now = clock_.get_wall_time().time_since_epoch(),
                                    .monotonic_time = clock_.now(),
                                    .time_changes = &time_changes_})
          .record_write(inode, write);
    };
    co_return co_await store_.execute(operation);
  }

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> run_attempt(const ReplyChannel& connection,
                                                      const RequestOrigin& origin,
                                                      const Request& request) {
    // Only the writes of the last run are committed. Every effect outside the store derives from
    // them, and none from the request or the reply: a resend gets a reply without any write.
    std::optional<UnlinkedFile> unlinked_file;
    const TimePoint arrival_time = clock_.now() - origin.wait_time;
    StatusOr<typename Request::Reply> reply;
    const auto operation = [&](NamespaceView& view) {
      reply = run_request(view, connection, origin, request, clock_.now() - arrival_time);
      unlinked_file = find_unlinked_file(view.get_writes());
    };
    LDFS_CO_RETURN_IF_ERROR(co_await store_.run_operation(operation));
    if (reply.ok() && unlinked_file) {
      unlinked_files_.push_back(*unlinked_file);
      unlink_report_.schedule();
    }
    if (!reply.ok() || !hooks_.flush_changes) co_return reply;
    if (const std::optional<FlushLevel> level = find_flush_level(request, *reply)) {
      LDFS_CO_RETURN_IF_ERROR(co_await hooks_.flush_changes(*level, find_file_removal(request)));
    }
    co_return reply;
  }

  // `view` has the writes of `request`.
  template <typename Request>
  Status prepare_flush(FlushLevel level, [[maybe_unused]] const Request& request,
                       [[maybe_unused]] const NamespaceView& view,
                       [[maybe_unused]] Revision path_revision) {
    LDFS_RETURN_IF_ERROR(hooks_.prepare_flush(level));
    if constexpr (std::is_same_v<Request, RemoveEntryRequest>) {
      if (!find_unlinked_file(view.get_writes())) return hooks_.check_journal_space();
      const auto [inode, revision] = request.expected;
      removal_path_revisions_.set_value({inode, revision}, path_revision);
    }
    return OkStatus();
  }

  template <typename Request>
  FileRemoval find_file_removal([[maybe_unused]] const Request& request) const {
    if constexpr (std::is_same_v<Request, RemoveEntryRequest>) {
      const auto [inode, revision] = request.expected;
      if (const Revision* path_revision = removal_path_revisions_.find_value({inode, revision}))
        return {inode, *path_revision};
    }
    return {};
  }

  // An open for writing also waits for another client's create of its file. After a recovery, that
  // client's resend would otherwise create a second file.
  template <typename Request>
  std::optional<FlushLevel> find_flush_level(const Request& request,
                                             const typename Request::Reply& reply) const {
    if (const std::optional<FlushLevel> level = get_flush_level(request, reply)) return level;
    if constexpr (std::is_same_v<Request, OpenRequest>) {
      const OpenParameters& parameters = request.parameters;
      if ((parameters.can_write || parameters.creates) &&
          !hooks_.is_creation_stored(reply.attributes.layout.inode)) {
        return parameters.creates ? FlushLevel::kReplicated : FlushLevel::kReplicatedUnlessFull;
      }
    }
    return std::nullopt;
  }

  template <typename Request>
  StatusOr<typename Request::Reply> run_request(NamespaceView& view, const ReplyChannel& connection,
                                                const RequestOrigin& origin, const Request& request,
                                                Duration wait_time) {
    LDFS_RETURN_IF_ERROR(check_call(connection, request, wait_time));
    LDFS_RETURN_IF_ERROR(check_leadership());
    Duration call_age{};
    if constexpr (requires { request.timing; }) {
      if (const std::optional<CallTiming>& timing = request.timing) {
        call_age = timing->min_age + (clock_.now().time_since_epoch() - timing->manager_time);
      }
    }
    const Identity& identity = origin.identity;
    StatusOr<User> user = User{identity.uid, identity.gids};
    if constexpr (requires { request.user; }) user = authorize_user(identity, request.user);
    LDFS_RETURN_IF_ERROR(user.status());

    RequestExecutor executor(
        view, {cluster_key_, identity, *user, clock_.get_wall_time().time_since_epoch(),
               hooks_.get_group_count(), hooks_.get_max_bytes(), wait_time < kMaxPendingRemovalTime,
               clock_.now(), &time_changes_, &hooks_.encodings});
    StatusOr<typename Request::Reply> reply = executor.execute(request);
    if (reply.ok()) {
      const Status status =
          charge_written_inodes(view, kQuotaCheck<Request>, find_new_inode(*reply));
      if (!status.ok()) reply = status;
    }
    // A change that cannot be acknowledged must not take effect.
    const auto level = reply.ok() ? get_flush_level(request, *reply) : std::nullopt;
    if (level && hooks_.prepare_flush) {
      const Status status = prepare_flush(*level, request, view, executor.get_max_name_revision());
      if (!status.ok()) reply = status;
    }
    const ChangeAttempt attempt = describe_attempt(origin, request, wait_time, call_age);
    if (reply.ok()) {
      const Status status = admit_change(
          compute_footprint(view, executor.get_resolved_names(), request, *reply), attempt);
      if (!status.ok()) reply = status;
    }
    if (attempt.priority_call_id && ends_call(reply.status()))
      change_order_.release_reservations(*attempt.priority_call_id);
    if constexpr (std::is_same_v<Request, SetAttributesRequest>) record_time_change(request, reply);
    if (!reply.ok()) view.discard_writes();
    if constexpr (requires { request.id; }) {
      if (needs_stored_result(request, reply)) {
        store_first_reply(view, origin.session, request, reply);
      }
    }
    return reply;
  }

  // `wait_time` and `call_age` are lower bounds on the age of the call.
  template <typename Request>
  ChangeAttempt describe_attempt(const RequestOrigin& origin,
                                 [[maybe_unused]] const Request& request, Duration wait_time,
                                 Duration call_age) const {
    ChangeAttempt attempt{.can_be_deferred = wait_time < kMaxPendingRemovalTime};
    if constexpr (requires { request.id; }) {
      call_age = std::max(call_age, request.id.call_age + wait_time);
      if (request.id.has_priority) {
        attempt.priority_call_id =
            mix_bits(origin.session[0] + request.id.request_number) ^ origin.session[1];
      }
    }
    attempt.max_start_time = clock_.now() - (call_age - compute_max_drift(call_age));
    if (origin.min_send_time) attempt.min_send_time = TimePoint(*origin.min_send_time);
    return attempt;
  }

  Status admit_change(const StatusOr<ChangeFootprint>& footprint, const ChangeAttempt& attempt) {
    LDFS_RETURN_IF_ERROR(footprint.status());
    if (footprint->changed.empty()) return OkStatus();
    return update_change_order().admit_change(*footprint, attempt, clock_.now());
  }

  // A new generation does not know the changes of the previous ones.
  ChangeOrder& update_change_order() {
    const uint64_t number = hooks_.get_generation_number();
    if (std::exchange(generation_number_, number) != number)
      change_order_ = {clock_.now(), kMaxPendingRemovalTime};
    return change_order_;
  }

  Clock& clock_;
  NamespaceStore& store_;
  ClusterKey cluster_key_;
  NamespaceHooks hooks_;
  bool is_leader_ = false;
  LeaderChannel leader_;
  uint64_t generation_number_ = 0;  // Of `change_order_`.
  ChangeOrder change_order_{clock_.now(), kMaxPendingRemovalTime};
  RecentTimeChanges time_changes_;
  WriteReportQueue write_reports_{clock_, std::bind_front(&Implementation::record_write, this)};
  std::vector<UnlinkedFile> unlinked_files_;
  // By the EntryVersion of each recent FileRemoval, so that its resends find it too.
  RecentMap<std::pair<InodeId, Revision>, Revision, 4096> removal_path_revisions_;
  DeferredCall unlink_report_;
  TaskGroup tasks_;
};

NamespaceService::NamespaceService(Runtime runtime, NamespaceStore& store,
                                   const ClusterKey& cluster_key, NamespaceHooks hooks,
                                   const NamespaceOptions& options)
    : implementation_(std::make_unique<Implementation>(runtime, store, cluster_key,
                                                       std::move(hooks), options)) {}

NamespaceService::~NamespaceService() = default;

void NamespaceService::take_lead() { implementation_->set_role(/*is_leader=*/true, ""); }

void NamespaceService::follow_leader(const std::string& address) {
  implementation_->set_role(/*is_leader=*/false, address);
}

void NamespaceService::handle_frame(const std::shared_ptr<ReplyChannel>& connection,
                                    const Frame& frame) {
  if (implementation_->dispatch_frame<
          GetUsageRequest, SetQuotaRequest, ListQuotasRequest, SyncUsageRequest, LookupRequest,
          ReadDirectoryRequest, OpenRequest, CreateEntryRequest, RemoveEntryRequest, RenameRequest,
          LinkEntryRequest, ReadExtendedAttributesRequest, SetExtendedAttributeRequest,
          SetAttributesRequest, MarkModifiedRequest, MarkAccessedRequest, ReportWritesRequest,
          GetPathRequest, ReadManagerClockRequest, EncodeFileRequest, GetEncodingRequest,
          RenewCapabilityRequest>(connection, frame) ||
      implementation_->dispatch_forwarded_change<
          GetUsageRequest, SetQuotaRequest, ListQuotasRequest, SyncUsageRequest, OpenRequest,
          CreateEntryRequest, RemoveEntryRequest, RenameRequest, SetAttributesRequest,
          MarkModifiedRequest, MarkAccessedRequest, ReportWritesRequest, LinkEntryRequest,
          ReadExtendedAttributesRequest, SetExtendedAttributeRequest, LookupRequest,
          ReadDirectoryRequest, GetPathRequest, EncodeFileRequest, GetEncodingRequest,
          RenewCapabilityRequest>(connection, frame)) {
    return;
  }
  connection->reject_message(frame);
}

Status NamespaceService::admit_opens(const NamespaceView& view) {
  return implementation_->admit_opens(view);
}

Task<StatusOr<InodeId>> NamespaceService::allocate_inode_boundary() {
  return implementation_->allocate_inode_boundary();
}

}  // namespace ldfs
