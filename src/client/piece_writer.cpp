#include "client/piece_writer.h"

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr Duration kTicketWait = kTicketLifetime + kTicketLifetime / kClockDriftDivisor;
// A call with a shorter timeout may overrun it by kTicketWait, or else it could never overwrite.
constexpr Duration kMinStrictTimeout = 4 * kTicketLifetime;
constexpr uint32_t kMaxOpenComparisons = 4;
// A backup with more unsent bytes gets its payloads from the primary.
constexpr size_t kMaxStagedBytes = 8 * kMiB;

std::optional<Duration> select_younger(std::optional<Duration> left,
                                       std::optional<Duration> right) {
  return left && right ? std::min(left, right) : std::max(left, right);
}

}  // namespace

Status WriteCall::check_caller() const {
  if (!options.is_caller_alive || options.is_caller_alive()) return OkStatus();
  hit_probe<"client.caller_died">();
  return make_error(ECANCELED, "the calling process has exited");
}

PieceWriter::PieceWriter(Router& router, const WriteCall& call, WriteRequestView request,
                         TimePoint deadline)
    : router_(router),
      clock_(router.get_clock()),
      call_(call),
      request_(std::move(request)),
      deadline_(deadline),
      reservation_(clock_, request_, call.start_time),
      route_(router, {&request_.group, 1}, deadline, &reservation_) {}

Task<Status> PieceWriter::write_piece() {
  while (true) {
    LDFS_CO_RETURN_IF_ERROR(co_await route_.wait_for_primary());
    // A reservation would expire in the queue, and so would a ticket that the attempt depends on.
    const bool needs_ticket = ticket_ && request_.fence < first_conflict_fence_;
    const bool needs_grant =
        request_.is_bulk && needs_payload() && !needs_ticket && !reservation_.is_resend_pending();
    if (needs_grant && !co_await route_.wait_for_grant(request_.payload.data.size())) continue;
    if (first_send_time_ == TimePoint::max()) record_first_transmission();
    LDFS_CO_RETURN_IF_ERROR(call_.check_caller());
    WriteRequestView attempt = prepare_attempt();
    const TimePoint send_time = clock_.now();
    const StatusOr<WriteReply> reply = co_await route_.send_attempt(std::move(attempt));
    if (!reply.ok()) {
      LDFS_CO_RETURN_IF_ERROR(co_await handle_failure(reply.status()));
      continue;
    }
    reservation_.handle_answer();
    router_.get_pool().record_fences(route_.get_server(), reply->map_revision, reply->fences);
    result_ = {reply->append_offset, reply->record_version};
    if (!reply->conflict) co_return OkStatus();
    const Status status = handle_conflict(*reply->conflict, send_time);
    if (!status.ok()) co_return route_.describe_error(status);
  }
}

// A first transmission that is not late would use its ticket against every record so far. The
// newest fence has the same effect without a conflict, after which the payload might be sent twice.
void PieceWriter::record_first_transmission() {
  first_send_time_ = clock_.now();
  const Version fence = router_.get_routes().get_fence(request_.group);
  if (!request_.is_conditional && fence.epoch == request_.fence.epoch &&
      !route_.has_seen_disconnect()) {
    request_.fence = fence;
  }
}

WriteRequestView PieceWriter::prepare_attempt() {
  if (conflict_connection_ && conflict_connection_ != route_.get_connection()) {
    ticket_.reset();
    is_resent_ = true;
  }
  WriteRequestView attempt = request_;
  attempt.low_water_mark = call_.low_water_mark;
  attempt.elapsed = clock_.now() - call_.start_time;
  if (ticket_) attempt.ticket = ticket_->number;
  if (!needs_payload()) {
    attempt.payload_source = PayloadSource::kTicket;
    attempt.payload = {};
  } else if (!is_resent_ && request_.conflict_count == 0 && stage_payload()) {
    attempt.payload_source = PayloadSource::kStaged;
  }
  return attempt;
}

bool PieceWriter::stage_payload() {
  if (router_.get_options().config.payload_route != PayloadRoute::kDirect || request_.is_truncate ||
      request_.is_conditional) {
    return false;
  }
  ServerPool& pool = router_.get_pool();
  const std::span<const ServerId> backups = router_.get_routes().get_backups(request_.group);
  bool are_backups_ready = !backups.empty();
  for (const ServerId backup : backups) {
    const std::shared_ptr<Connection> connection = pool.get_connection(backup);
    if (!connection) pool.poll_fences(backup);
    are_backups_ready = are_backups_ready && connection && connection->is_established() &&
                        connection->get_unsent_bytes() < kMaxStagedBytes;
  }
  if (!are_backups_ready) return false;
  // A copy, because a slow backup's queue may outlast the call and its buffer.
  const StagePayload message{
      request_.capability,
      request_.group,
      request_.request_number,
      {request_.payload.checksum, Buffer::copy_from(request_.payload.data.view())}};
  for (const ServerId backup : backups)
    pool.get_connection(backup)->send(message, Destination::make(backup));
  return true;
}

// The primary measured each age at some time between `send_time` and now.
Status PieceWriter::handle_conflict(const Conflict& conflict, TimePoint send_time) {
  const TimePoint now = clock_.now();
  if (++request_.conflict_count == 1) first_conflict_fence_ = conflict.fence;
  ticket_.reset();
  is_comparison_pending_ = false;
  conflict_connection_ = route_.get_connection();
  if (request_.is_conditional)
    return make_refusal(Refusal::kConditionFailed, "the range has been written");

  if (const std::optional<Duration> age = get_limiting_age(conflict);
      age && !is_provably_older(*age, now - call_.start_time)) {
    return repeat_comparison(*age > send_time - call_.start_time);
  }
  const bool is_delayed = now - first_send_time_ >= kTicketLifetime;
  if (is_delayed) {
    const std::optional<Duration> age = select_younger(conflict.age, conflict.recovered_age);
    if (age && !is_provably_older(*age, now - first_send_time_)) {
      return handle_delayed_conflict(conflict, send_time);
    }
    hit_probe<"client.fence_raised">();
    request_.fence = std::max(request_.fence, conflict.fence);
  }

  const TimePoint expiry_time = now + kTicketWait;
  if (expiry_time <= deadline_ || call_.options.timeout < kMinStrictTimeout) {
    ticket_ = HeldTicket{conflict.ticket, conflict.is_payload_retained, expiry_time};
  } else if (!is_delayed) {
    return make_error(ETIMEDOUT, "timed out after {} conflicts", request_.conflict_count);
  }
  return OkStatus();
}

// On a slow link, a call that returned just before this one, such as an open with O_TRUNC, is not
// provably older. It precedes the first conflict, and no comparison shows it to be younger.
Status PieceWriter::handle_delayed_conflict(const Conflict& conflict, TimePoint send_time) {
  // Behind a standing queue, only an earlier request gives a close bound.
  ServerClock server_clock = router_.get_pool().get_server_clock(route_.get_server());
  server_clock.record_reply(send_time, conflict.server_time);
  const bool is_overtaken = conflict.server_time - conflict.max_age.value_or(0s) >
                            server_clock.get_upper_bound(first_send_time_);
  if (is_overtaken || open_comparison_count_ == 0 || request_.fence >= first_conflict_fence_)
    return repeat_comparison(!is_overtaken);
  hit_probe<"client.fence_raised_to_first_conflict">();
  request_.fence = first_conflict_fence_;
  return OkStatus();
}

Status PieceWriter::repeat_comparison(bool is_open) {
  if (is_open && ++open_comparison_count_ < kMaxOpenComparisons) {
    hit_probe<"client.age_comparison_repeated">();
    is_comparison_pending_ = true;
    return OkStatus();
  }
  hit_probe<"client.stale_write_refused">();
  return make_error(ESTALE, "a retry found a write that may have started after this one");
}

std::optional<Duration> PieceWriter::get_limiting_age(const Conflict& conflict) const {
  // A first transmission may replace recovered records, so that an overwrite survives an outage.
  std::optional<Duration> age =
      is_resent_ ? select_younger(conflict.age, conflict.recovered_age) : conflict.age;
  if (!reservation_.has_lost_attempt() && !route_.has_seen_disconnect()) {
    // The piece is not late if the last failover preceded its call.
    age = age && conflict.failover_age ? std::max(age, conflict.failover_age) : std::nullopt;
  }
  return select_younger(age, conflict.expired_age);
}

Task<Status> PieceWriter::handle_failure(Status error) {
  is_resent_ = true;
  const std::optional<Refusal> refusal = find_refusal(error);
  if (!route_.is_answered() || refusal == Refusal::kInterrupted)
    request_.has_unanswered_attempt = true;
  // A refusal may arrive together with the end of its connection.
  if (route_.is_answered() || refusal) {
    reservation_.handle_answer();
  } else {
    reservation_.handle_missing_answer();
  }
  const std::optional<HeldTicket> ticket = std::exchange(ticket_, std::nullopt);
  const TimePoint now = clock_.now();
  if (ticket && !route_.is_answered() && now < ticket->expiry_time) {
    hit_probe<"client.ticket_expiry_awaited">();
    co_await sleep_for(clock_, ticket->expiry_time - now);
  }
  co_return co_await route_.prepare_resend(std::move(error));
}

}  // namespace ldfs
