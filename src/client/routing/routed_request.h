#pragma once

#include <absl/cleanup/cleanup.h>

#include "client/routing/router.h"

namespace ldfs {

// The attempts of one request to a primary. The caller repeats wait_for_primary(), send_attempt()
// and, if that fails, prepare_resend().
class RoutedRequest {
 public:
  // The request goes to the primary of the first of `groups`, which must outlive this object.
  // So must `resend_reservation`, which a write passes.
  RoutedRequest(Router& router, std::span<const GroupId> groups, TimePoint deadline,
                ResendReservation* resend_reservation = nullptr);
  RoutedRequest(const RoutedRequest&) = delete;
  RoutedRequest& operator=(const RoutedRequest&) = delete;

  // Waits for a connection to an active primary. Fails with ETIMEDOUT, or EIO for a lost group.
  Task<Status> wait_for_primary();
  // Starts a read. Returns whether `backup` can get it, which then replaces wait_for_primary().
  bool start_read(std::optional<ServerId> backup) {
    state_.may_use_backup = true;
    if (!backup || !router_.prepare_backup(state_.groups.front(), *backup)) return false;
    state_.server = backup;
    connection_ = router_.pool_.get_connection(*backup);
    return true;
  }

  // For a bulk piece, after either of the above. Waits until the server has room for it. Returns
  // false if the route or connection has changed, or the deadline has passed. It extends the
  // deadline to `renewed_timeout` after each success in the queue of a call other than `call`, or
  // for a resend, to its remaining time after that.
  Task<bool> wait_for_grant(const Capability& capability, GrantQueue::Piece piece,
                            SuccessTimes::CallId call, Duration renewed_timeout);
  // If set, the first such wait that succeeds extends the deadline by its duration.
  void set_excludes_grant_wait(bool is_excluded) { excludes_grant_wait_ = is_excluded; }
  // `renewal` returns a new deadline, and is called when the present one passes during the wait for
  // a grant or a reply.
  void set_deadline_renewal(absl::AnyInvocable<TimePoint()> renewal) {
    deadline_renewal_ = std::move(renewal);
  }

  // Call it directly after wait_for_primary() or wait_for_grant(). If a write gets no answer, its
  // connection is reset before the task ends or is destroyed, so that no more of its payload is
  // read.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> send_attempt(
      Request request, std::shared_ptr<ReplyDestination> reply_destination = nullptr) {
    return run_attempt(std::move(request), [this, destination = std::move(reply_destination)](
                                               const Request& sent) {
      auto call =
          connection_->call_borrowed(sent, deadline_renewal_ ? kMaxRenewedTimeout : sent.timeout,
                                     Destination::make(get_server()), destination);
      return deadline_renewal_ ? run_until_deadline(std::move(call)) : std::move(call);
    });
  }
  // The same for the first attempt of a piece, which may share a request with others.
  Task<StatusOr<WriteReply>> send_combinable_attempt(WriteRequestView request,
                                                     RequestNumbers& numbers,
                                                     uint64_t& combined_number);

  // Succeeds, possibly after a delay, if the attempt that failed with `error` may be repeated.
  Task<Status> prepare_resend(Status error);

  TimePoint get_deadline() const { return deadline_; }
  // Valid after wait_for_primary() has succeeded.
  ServerId get_server() const { return *state_.server; }
  // Whether one of the groups now has another primary than get_server().
  bool has_moved_group() const {
    return std::ranges::any_of(state_.groups, [&](GroupId group) {
      return router_.get_routes().find_primary(group) != get_server();
    });
  }
  const std::shared_ptr<Connection>& get_connection() const { return connection_; }
  // Whether the server answered the last attempt.
  bool is_answered() const { return is_answered_; }
  // Whether a connection to get_server() has failed while the request used it or waited for it.
  bool has_seen_disconnect() const { return state_.disconnected_server == get_server(); }
  // Adds the group and the server to the message of `error`.
  Status describe_error(const Status& error) const;

 private:
  static constexpr Duration kMaxRenewedTimeout = 365 * 24h;

  // As the parameters of CapabilityRenewer::renew_capability().
  struct OutdatedCapability {
    Key signature{};
    Capability capability;
  };

  template <typename Request, typename Send>
  Task<StatusOr<typename Request::Reply>> run_attempt(Request request, Send send) {
    const TimePoint send_time = router_.clock_.now();
    request.timeout = deadline_ - send_time;
    if (!job_) job_ = router_.get_job(request.capability);
    request.capability.is_job_blocked = !state_.is_bulk && job_->start_attempt();
    const Key signature = request.capability.signature;
    router_.renewer_.apply_renewal(request.capability);
    const InodeId inode = request.capability.layout.inode;
    request.capability.known_update_time = router_.update_times_.find_update_time(inode);
    state_.is_in_flight = true;
    state_.is_write = requires { request.payload; };
    state_.failover_count = router_.get_routes().get_failover_count(get_server());
    state_.misrouted_time.reset();
    is_answered_ = false;
    has_attempt_ = true;
    const absl::Cleanup cleanup = [this] { finish_attempt(); };
    auto reply = co_await send(request);
    is_answered_ =
        reply.ok() || (!connection_->is_closed() && get_errno(reply.status()) != ETIMEDOUT);
    if (reply.ok() && permit_)
      get_grant_queue().get_success_times().record_success(call_, router_.clock_.now());
    if (!reply.ok() && find_refusal(reply.status()) == Refusal::kCapabilityOutdated)
      outdated_ = std::make_unique<OutdatedCapability>(signature, request.capability);
    if constexpr (requires { reply->known_update_time; }) {
      if (reply.ok() && reply->known_update_time > router_.update_times_.find_update_time(inode))
        router_.update_times_.add_update(inode, reply->known_update_time, send_time);
    }
    co_return reply;
  }
  template <typename Reply>
  Task<StatusOr<Reply>> run_until_deadline(Task<StatusOr<Reply>> call) {
    const Future<StatusOr<Reply>> reply(router_.clock_);
    Timer timer(router_.clock_);
    start_deadline_timer(timer, [&reply] {
      reply.set_value(make_error(ETIMEDOUT, "no reply before the deadline"));
    });
    TaskGroup group;
    group.spawn(forward_result(std::move(call), reply));
    co_return co_await reply;
  }
  // Calls `on_expiry` at the deadline, unless that is renewed.
  template <typename Function>
  void start_deadline_timer(Timer& timer, Function on_expiry) {
    timer.start(deadline_ - router_.clock_.now(), [this, &timer, on_expiry] {
      if (deadline_renewal_) deadline_ = std::max(deadline_, deadline_renewal_());
      renew_queued_deadline();
      if (router_.clock_.now() < deadline_) {
        start_deadline_timer(timer, on_expiry);
      } else {
        on_expiry();
      }
    });
  }
  GrantQueue& get_grant_queue() {
    return job_->get_grant_queue(get_server(), /*is_read=*/state_.may_use_backup);
  }
  void renew_queued_deadline();
  Status get_last_failure() const;
  bool is_primary_ready();
  void select_primary();
  void finish_attempt();
  void request_routes();
  Status report_timeout(const Status& cause);

  Router& router_;
  TimePoint deadline_;
  TimePoint first_deadline_ = deadline_;  // Orders the piece in a grant queue.
  SuccessTimes::CallId call_ = nullptr;   // Of wait_for_grant().
  Duration renewed_timeout_{};            // Of wait_for_grant().
  absl::AnyInvocable<TimePoint()> deadline_renewal_;
  Router::PendingRequest state_;
  std::shared_ptr<Connection> connection_;
  std::shared_ptr<ClientJob> job_;
  GrantQueue::Permit permit_;
  TimePoint permit_request_time_;
  std::unique_ptr<OutdatedCapability> outdated_;  // Of the last attempt.
  Backoff backoff_;
  uint32_t checksum_error_count_ = 0;
  bool has_attempt_ = false;
  bool is_answered_ = false;
  bool excludes_grant_wait_ = false;
};

// Repeats `request`, which is idempotent, until the primary of `group` gives it a result.
template <typename Request>
Task<StatusOr<typename Request::Reply>> call_primary(Router& router, GroupId group, Request request,
                                                     TimePoint deadline) {
  for (RoutedRequest route(router, {&group, 1}, deadline);;) {
    LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    auto reply = co_await route.send_attempt(request);
    if (reply.ok()) co_return reply;
    LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(reply.status()));
  }
}

}  // namespace ldfs
