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
  // An alternative to wait_for_primary() for a read. Returns whether a backup should get it.
  bool select_backup() {
    state_.may_use_backup = true;
    state_.server = router_.select_backup(state_.groups.front());
    if (state_.server) connection_ = router_.pool_.get_connection(*state_.server);
    return state_.server.has_value();
  }

  // For a bulk piece, after either of the above. Waits until the server has room for it. Returns
  // false if the route or connection has changed, or the deadline has passed.
  Task<bool> wait_for_grant(uint64_t byte_count);
  // If set, the first such wait that succeeds extends the deadline by its duration.
  void set_excludes_grant_wait(bool is_excluded) { excludes_grant_wait_ = is_excluded; }

  // Call it directly after wait_for_primary() or wait_for_grant(). If a write gets no answer, its
  // connection is reset before the task ends or is destroyed, so that no more of its payload is
  // read.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> send_attempt(Request request) {
    request.timeout = deadline_ - router_.clock_.now();
    state_.is_in_flight = true;
    state_.is_write = requires { request.payload; };
    state_.failover_count = router_.get_routes().get_failover_count(get_server());
    state_.misrouted_time.reset();
    is_answered_ = false;
    const absl::Cleanup cleanup = [this] { finish_attempt(); };
    auto reply = co_await connection_->call_borrowed(request, request.timeout,
                                                     Destination::make(get_server()));
    is_answered_ =
        reply.ok() || (!connection_->is_closed() && get_errno(reply.status()) != ETIMEDOUT);
    co_return reply;
  }

  // Succeeds, possibly after a delay, if the attempt that failed with `error` may be repeated.
  Task<Status> prepare_resend(Status error);

  // Valid after wait_for_primary() has succeeded.
  ServerId get_server() const { return *state_.server; }
  const std::shared_ptr<Connection>& get_connection() const { return connection_; }
  // Whether the server answered the last attempt.
  bool is_answered() const { return is_answered_; }
  // Whether a connection to get_server() has failed while the request used it or waited for it.
  bool has_seen_disconnect() const { return state_.disconnected_server == get_server(); }
  // Adds the group and the server to the message of `error`.
  Status describe_error(const Status& error) const;

 private:
  Status get_last_failure() const;
  bool is_primary_ready();
  void select_primary();
  void finish_attempt();
  void request_routes();
  Status report_timeout(const Status& cause);

  Router& router_;
  TimePoint deadline_;
  Router::PendingRequest state_;
  std::shared_ptr<Connection> connection_;
  GrantQueue::Permit permit_;
  TimePoint permit_request_time_;
  Backoff backoff_;
  uint32_t checksum_error_count_ = 0;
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
