#include "client/data/piece_writer.h"

#include "client/data/pieces.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr Duration kTicketWait = kTicketLifetime + kTicketLifetime / kClockDriftDivisor;
// A call with a shorter timeout may overrun it by kTicketWait, or else it could never overwrite.
constexpr Duration kMinStrictTimeout = 4 * kTicketLifetime;
constexpr uint32_t kMaxOpenComparisons = 4;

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

void set_piece_parts(WriteRequestView& request, std::span<const IoRange> parts) {
  const PieceList pieces(request.capability.layout, parts);
  request.range = pieces.get_bounds(0);
  request.range_table = pieces.get_ranges(0).get_table();
  request.payload = make_payload_view(pieces.gather_bytes(0));
}

PieceWriter::PieceWriter(Router& router, const WriteCall& call, WriteRequestView request,
                         TimePoint deadline, std::vector<IoRange> parts)
    : router_(router),
      clock_(router.get_clock()),
      call_(call),
      request_(std::move(request)),
      parts_(std::move(parts)),
      deadline_(deadline),
      reservation_(clock_, request_, call.start_time),
      route_(router, {&request_.group, 1}, deadline, &reservation_) {}

Task<Status> PieceWriter::write_piece() {
  while (true) {
    LDFS_CO_RETURN_IF_ERROR(co_await route_.wait_for_primary());
    // A reservation would expire in the queue, and so would a ticket that the attempt depends on.
    const bool needs_ticket =
        ticket_ && !ticket_->requires_fence && request_.fence < first_conflict_fence_;
    const bool needs_grant =
        request_.is_bulk && needs_payload() && !needs_ticket && !reservation_.is_resend_pending();
    if (needs_grant && !co_await route_.wait_for_grant(request_.payload.data.size())) continue;
    record_first_transmission();
    if (call_.options.confirm_locks) {
      LDFS_CO_RETURN_IF_ERROR(co_await call_.options.confirm_locks(deadline_));
    }
    LDFS_CO_RETURN_IF_ERROR(call_.check_caller());
    WriteRequestView attempt = prepare_attempt();
    const TimePoint send_time = clock_.now();
    const StatusOr<WriteReply> reply = co_await route_.send_attempt(std::move(attempt));
    if (!reply.ok()) {
      LDFS_CO_RETURN_IF_ERROR(co_await handle_failure(reply.status()));
      continue;
    }
    record_reply(*reply, send_time);
    if (reply->hidden_overhang && call_.options.move_overhang) {
      const TimePoint now = clock_.now();
      co_await call_.options.move_overhang(*reply->hidden_overhang, now + (deadline_ - now) / 2);
      if (!std::exchange(request_.may_hide_overhang, true)) {
        ticket_.reset();
        continue;
      }
    }
    if (!reply->conflict) co_return OkStatus();
    const Status status = handle_conflict({*reply->conflict, send_time, reply->server_time.time});
    if (get_errno(status) == ESTALE && call_.options.refused_ranges != nullptr) {
      overtaken_parts_.insert(overtaken_parts_.end(), parts_.begin(), parts_.end());
      co_return OkStatus();
    }
    if (!status.ok()) co_return route_.describe_error(status);
  }
}

// Bulk pieces wait in the client even on a healthy cluster. So that long calls which start together
// do not fail each other, they count from their first transmission, until their call is delayed.
// The fence of that time saves a conflict, after which the payload might be sent twice.
void PieceWriter::record_first_transmission() {
  if (start_limit_ != TimePoint::max() || request_.is_conditional) return;
  call_.start.record_piece(request_);
  start_limit_ = call_.start.get_time();
  if (!request_.is_bulk) return;
  start_limit_ = std::min(clock_.now(), call_.start.get_delay_time());
  const Version fence = router_.get_routes().get_fence(request_.group);
  if (start_limit_ < call_.start.get_delay_time() && fence.epoch == request_.fence.epoch &&
      !route_.has_seen_disconnect()) {
    request_.fence = fence;
  }
  const std::optional<Version> bulk_fence = call_.start.find_group(request_.group)->bulk_fence;
  request_.fence = std::max(request_.fence, bulk_fence.value_or(Version{}));
}

void PieceWriter::record_reply(const WriteReply& reply, TimePoint send_time) {
  reservation_.handle_answer();
  router_.get_pool().record_fences(route_.get_server(), reply.map_revision, reply.fences);
  get_server_clock().record_reply({send_time, clock_.now()}, reply.server_time);
  call_.start.record_bulk_fences(reply.requested_fences);
  if (!reply.conflict && !request_.is_conditional)
    call_.start.record_piece(request_, reply.record_version);
  result_ = {reply.append_offset, reply.record_version};
  if (reply.conflict) result_.differing_ranges = reply.conflict->differing_ranges;
}

WriteRequestView PieceWriter::prepare_attempt() {
  if (conflict_connection_ && conflict_connection_ != route_.get_connection()) {
    ticket_.reset();
    is_resent_ = true;
  }
  WriteRequestView attempt = request_;
  attempt.low_water_mark = call_.low_water_mark;
  attempt.timing.first_request_number = call_.start.get_first_request_number();
  attempt.timing.elapsed += clock_.now() - call_.start_time;
  attempt.timing.max_start_time = get_server_clock().find_upper_bound(call_.start.get_time());
  if (request_.is_bulk && !call_.start.find_group(request_.group)->bulk_fence)
    attempt.timing.fence_time = get_server_clock().find_lower_bound(call_.start.get_delay_time());
  if (ticket_) {
    attempt.ticket = ticket_->number;
    attempt.requires_fence = ticket_->requires_fence;
  }
  if (is_comparison_pending_ && has_comparable_parts()) {
    for (const IoRange& part : parts_) attempt.compared_ranges.push_back(part.get_range());
  }
  if (!needs_payload()) {
    attempt.payload_source = PayloadSource::kTicket;
    attempt.payload = {};
  }
  return attempt;
}

bool PieceWriter::has_started_before(const ReceivedConflict& conflict, std::optional<Duration> age,
                                     TimePoint time) const {
  return !age ||
         is_provably_older(*age, conflict.server_time - get_server_clock().get_lower_bound(time));
}

Status PieceWriter::handle_conflict(const ReceivedConflict& conflict) {
  const TimePoint now = clock_.now();
  if (++request_.conflict_count == 1) first_conflict_fence_ = conflict.fence;
  ticket_.reset();
  is_comparison_pending_ = false;
  conflict_connection_ = route_.get_connection();
  if (request_.is_conditional)
    return make_refusal(Refusal::kConditionFailed, "the range has been written");

  if (const std::optional<Duration> age = get_limiting_age(conflict);
      !has_started_before(conflict, age, call_.start_time)) {
    // The margin for clock drift soon exceeds the barrier between O_TRUNC and a checkpoint.
    if (conflict.has_only_tombstones && !conflict.expired_age)
      return handle_delayed_conflict(conflict);
    return repeat_comparison(conflict, *age > conflict.send_time - call_.start_time,
                             call_.start_time);
  }
  const bool is_delayed = now >= call_.start.get_delay_time();
  // Thousands of ranks may open with O_TRUNC and then set the size, which delays them all.
  const bool cuts_no_younger_write =
      request_.is_truncate && has_started_before(conflict, conflict.write_age, start_limit_);
  if (is_delayed && !cuts_no_younger_write &&
      !has_started_before(conflict, get_record_age(conflict), start_limit_))
    return handle_delayed_conflict(conflict);
  // A ticket would stay valid after the younger call's append.
  const bool requires_fence =
      (is_delayed && !has_started_before(conflict, conflict.ticket_age, start_limit_)) ||
      (is_late(conflict) && !has_started_before(conflict, conflict.ticket_age, call_.start_time));
  if (is_delayed || requires_fence) {
    hit_probe<"client.fence_raised">();
    is_known_late_ = is_late(conflict);
    request_.fence = std::max(request_.fence, conflict.fence);
  }

  const TimePoint expiry_time = now + kTicketWait;
  if (requires_fence || expiry_time <= deadline_ || call_.options.timeout < kMinStrictTimeout) {
    ticket_ =
        HeldTicket{conflict.ticket, conflict.is_payload_retained, expiry_time, requires_fence};
  } else if (!is_delayed) {
    return make_error(ETIMEDOUT, "timed out after {} conflicts", request_.conflict_count);
  }
  return OkStatus();
}

// If all recent messages were slow, a call that returned just before this one, such as an open with
// O_TRUNC, is not provably older. It precedes the first conflict, and no comparison shows it to be
// younger.
Status PieceWriter::handle_delayed_conflict(const ReceivedConflict& conflict) {
  const Duration min_elapsed =
      conflict.server_time - get_server_clock().get_upper_bound(start_limit_);
  // The bounds on the age of an old record can be seconds apart.
  const bool is_overtaken = conflict.max_age.value_or(0s) < min_elapsed ||
                            get_record_age(conflict).value_or(0s) + kTicketLifetime < min_elapsed;
  if (is_overtaken || open_comparison_count_ == 0 || request_.fence >= first_conflict_fence_)
    return repeat_comparison(conflict, !is_overtaken, start_limit_);
  hit_probe<"client.fence_raised_to_first_conflict">();
  is_known_late_ = is_late(conflict);
  request_.fence = first_conflict_fence_;
  return OkStatus();
}

Status PieceWriter::repeat_comparison(const ReceivedConflict& conflict, bool is_open,
                                      TimePoint limit) {
  const bool has_part_ages = conflict.range_ages.size() == parts_.size();
  const auto old_pieces =
      std::exchange(request_.timing.own_pieces, call_.start.list_own_pieces(request_));
  if ((is_open && ++open_comparison_count_ < kMaxOpenComparisons) ||
      request_.timing.own_pieces != old_pieces || (has_comparable_parts() && !has_part_ages)) {
    hit_probe<"client.age_comparison_repeated">();
    is_comparison_pending_ = true;
    return OkStatus();
  }
  hit_probe<"client.stale_write_refused">();
  if (has_part_ages && remove_overtaken_parts(conflict, limit)) return OkStatus();
  return make_stale_write_error();
}

// The write id stays, so at most one of the piece's forms is applied.
bool PieceWriter::remove_overtaken_parts(const ReceivedConflict& conflict, TimePoint limit) {
  whole_piece_fence_ = get_fence();
  const std::vector<IoRange> old_parts = std::exchange(parts_, {});
  for (size_t index = 0; index < old_parts.size(); ++index) {
    if (has_started_before(conflict, conflict.range_ages[index], limit)) {
      parts_.push_back(old_parts[index]);
    } else {
      overtaken_parts_.push_back(old_parts[index]);
    }
  }
  if (parts_.empty() || parts_.size() == old_parts.size()) return false;
  hit_probe<"client.overtaken_parts_removed">();
  set_piece_parts(request_, parts_);
  return true;
}

bool PieceWriter::is_late(const ReceivedConflict& conflict) const {
  return is_known_late_ || reservation_.has_lost_attempt() || route_.has_seen_disconnect() ||
         !has_started_before(conflict, conflict.failover_age, call_.start_time);
}

// A call that starts in an outage of all members must be able to overwrite the records whose times
// are lost in that outage.
std::optional<Duration> PieceWriter::get_record_age(const Conflict& conflict) const {
  return is_resent_ || call_.start.find_group(request_.group)->is_active
             ? select_younger(conflict.age, conflict.recovered_age)
             : conflict.age;
}

std::optional<Duration> PieceWriter::get_limiting_age(const Conflict& conflict) const {
  std::optional<Duration> age = get_record_age(conflict);
  if (!is_known_late_ && !reservation_.has_lost_attempt() && !route_.has_seen_disconnect()) {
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
  const bool is_answered = route_.is_answered() || refusal;
  if (is_answered) {
    reservation_.handle_answer();
  } else {
    reservation_.handle_missing_answer();
  }
  const std::optional<HeldTicket> ticket = std::exchange(ticket_, std::nullopt);
  const TimePoint now = clock_.now();
  if (ticket && !ticket->requires_fence && !is_answered && now < ticket->expiry_time) {
    hit_probe<"client.ticket_expiry_awaited">();
    co_await sleep_for(clock_, ticket->expiry_time - now);
  }
  co_return co_await route_.prepare_resend(std::move(error));
}

}  // namespace ldfs
