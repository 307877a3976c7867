#include "client/routing/routed_request.h"

#include "common/probe.h"

namespace ldfs {
namespace {

// Time to learn that a lost group's disk has returned.
constexpr Duration kLostGroupDelay = 1s;
constexpr uint32_t kMaxChecksumErrors = 3;

}  // namespace

RoutedRequest::RoutedRequest(Router& router, std::span<const GroupId> groups, TimePoint deadline,
                             ResendReservation* resend_reservation)
    : router_(router), deadline_(deadline) {
  state_.groups = groups;
  state_.resend_reservation = resend_reservation;
  state_.start_time = router.clock_.now();
  router.add_request(state_);
}

Task<Status> RoutedRequest::wait_for_primary() {
  ServerPool& pool = router_.pool_;
  const GroupId group = state_.groups.front();
  for (bool has_waited = false;; has_waited = true) {
    const TimePoint now = router_.clock_.now();
    const std::optional<ServerId> server = state_.server = pool.get_routes().find_primary(group);
    TimePoint wake_time = deadline_;
    if (pool.get_routes().is_lost(group)) {
      wake_time = std::min(wake_time, state_.start_time + kLostGroupDelay);
      if (now >= wake_time) co_return describe_error(make_error(EIO, "all copies are lost"));
    }
    if (now >= deadline_) co_return report_timeout(get_last_failure());
    if (is_primary_ready()) {
      select_primary();
      co_return OkStatus();
    }
    if (const Status status = has_waited ? pool.check_credential(server) : OkStatus();
        !status.ok()) {
      // EACCES would promise that nothing was written.
      co_return make_status(EIO, get_message(status));
    }
    // Waiting for the handshake of a first connection is no sign of a stale route.
    if (!server || state_.disconnected_server || (has_waited && !pool.has_fence_query(*server))) {
      request_routes();
    }
    if (server) wake_time = std::min(wake_time, pool.poll_fences(*server));
    co_await pool.get_change_condition().wait_for(wake_time - now);
  }
}

Task<bool> RoutedRequest::wait_for_grant(const Capability& capability, GrantQueue::Piece piece,
                                         SuccessTimes::CallId call, Duration renewed_timeout) {
  call_ = call;
  if (!job_) job_ = router_.get_job(capability);
  GrantQueue& queue = get_grant_queue();
  Clock& clock = router_.clock_;
  permit_request_time_ = clock.now();
  state_.is_bulk = true;
  permit_ = queue.try_acquire_permit(piece);
  if (permit_) co_return true;
  const Future<bool> is_granted = state_.grant.emplace(clock);
  // A resend keeps only its remaining time, so other pieces cannot keep a failing one alive.
  if (has_attempt_) renewed_timeout = std::min(renewed_timeout, deadline_ - clock.now());
  renewed_timeout_ = std::max(renewed_timeout, 0ns);  // It may be added to TimePoint::min().
  Timer timer(clock);
  start_deadline_timer(timer, [&] { is_granted.set_value(false); });
  permit_ = co_await queue.wait_for_permit(piece, first_deadline_, is_granted);
  renew_queued_deadline();
  state_.grant.reset();
  const TimePoint now = clock.now();
  state_.start_time += now - permit_request_time_;  // The wait is no sign of a stall.
  if (connection_->is_closed() || router_.has_moved(state_) || now >= deadline_ ||
      (!state_.may_use_backup && !router_.get_routes().is_active(state_.groups.front()))) {
    permit_.reset();
  }
  if (permit_ && std::exchange(excludes_grant_wait_, false))
    deadline_ = std::max(deadline_, first_deadline_ + (now - permit_request_time_));
  co_return permit_ != nullptr;
}

void RoutedRequest::renew_queued_deadline() {
  if (!state_.grant) return;
  const TimePoint time = get_grant_queue().get_success_times().get_time_of_other_calls(call_);
  deadline_ = std::max(deadline_, time + renewed_timeout_);
}

Task<StatusOr<WriteReply>> RoutedRequest::send_combinable_attempt(WriteRequestView request,
                                                                  RequestNumbers& numbers,
                                                                  uint64_t& combined_number) {
  return run_attempt(std::move(request),
                     [this, &numbers, &combined_number](const WriteRequestView& sent) {
                       return job_->get_grant_queue(get_server(), /*is_read=*/false)
                           .send_piece({sent, connection_, numbers, combined_number});
                     });
}

void RoutedRequest::select_primary() {
  connection_ = router_.pool_.get_connection(get_server());
  state_.needs_routes = false;
  // That server may restart and become the primary again during a long call.
  if (state_.disconnected_server != state_.server) state_.disconnected_server.reset();
}

Status RoutedRequest::get_last_failure() const {
  return state_.server ? router_.pool_.get_last_failure(get_server()) : OkStatus();
}

bool RoutedRequest::is_primary_ready() {
  return router_.get_routes().is_active(state_.groups.front()) &&
         router_.pool_.is_connection_fresh(get_server());
}

void RoutedRequest::finish_attempt() {
  state_.is_in_flight = false;
  if (!state_.is_bulk) job_->finish_attempt();
  if (std::exchange(permit_, nullptr)) {
    const TimePoint now = router_.clock_.now();
    get_grant_queue().record_latency(now - permit_request_time_);
    router_.record_bulk_duration(now - state_.start_time);
  }
  if (!state_.is_write || is_answered_ || connection_->is_closed()) return;
  hit_probe<"client.write_abandoned">();
  router_.pool_.reset_connection(get_server(), make_error(ECONNRESET, "a write got no reply"));
}

Task<Status> RoutedRequest::prepare_resend(Status error) {
  const TimePoint now = router_.clock_.now();
  const GroupId group = state_.groups.front();
  const std::optional<Refusal> refusal = find_refusal(error);
  if (!is_answered_) {
    // The next wait_for_primary() reconnects.
  } else if (refusal == Refusal::kNotPrimary || refusal == Refusal::kInterrupted) {
    hit_probe<"client.redirected">();
    // A former primary may refuse queued requests long after the routes have changed.
    if (router_.get_routes().find_primary(group) == get_server()) {
      router_.get_routes().deactivate_group(group);
      request_routes();
    }
  } else if (refusal == Refusal::kBusy) {
    co_await sleep_for(router_.clock_, std::min(backoff_.record_attempt(now),
                                                std::max(deadline_ - now, Duration::zero())));
  } else if (refusal == Refusal::kCapabilityOutdated && outdated_) {
    LDFS_CO_RETURN_IF_ERROR(co_await router_.renewer_.renew_capability(
        outdated_->signature, outdated_->capability, deadline_));
  } else if (refusal != Refusal::kCorruptPayload) {
    co_return describe_error(error);
  } else if (++checksum_error_count_ >= kMaxChecksumErrors) {
    co_return describe_error(make_status(EIO, get_message(error)));
  }
  co_return router_.clock_.now() < deadline_ ? OkStatus() : report_timeout(error);
}

void RoutedRequest::request_routes() {
  state_.needs_routes = true;
  router_.poller_.request_polling(router_.clock_.now() - state_.start_time);
}

Status RoutedRequest::report_timeout(const Status& cause) {
  const Status error = describe_error(
      make_error(ETIMEDOUT, "timed out{}", cause.ok() ? "" : ": " + get_message(cause)));
  // Calls with a timeout below the stall threshold must detect failures too.
  if (state_.server) router_.pool_.check_liveness(get_server());
  request_routes();
  return error;
}

Status RoutedRequest::describe_error(const Status& error) const {
  const GroupId group = state_.groups.front();
  if (!state_.server) return add_context(error, fmt::format("group {} has no primary", group));
  return add_context(
      error, fmt::format("group {} on {}", group, router_.pool_.describe_server(get_server())));
}

}  // namespace ldfs
