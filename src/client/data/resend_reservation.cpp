#include "client/data/resend_reservation.h"

#include "common/probe.h"

namespace ldfs {
namespace {

// An older answer is not used, so that most of a reservation's lifetime remains for the resend.
constexpr Duration kMaxAnswerAge = kResendReservationLifetime / 5;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

std::optional<bool> ResendReservation::poll_reservation(
    const std::shared_ptr<Connection>& connection, ServerId primary, DeferredCall& on_reply) {
  const TimePoint now = clock_.now();
  if (query_ && query_->connection.lock() == connection && query_->primary == primary &&
      now <= query_->renewal_time) {
    return query_->is_granted;
  }
  query_ = std::make_shared<Query>(connection, primary, now);
  ReserveResendRequest request{request_};
  request.write.payload = {};
  request.write.payload_source = PayloadSource::kTicket;
  request.write.has_unanswered_attempt = true;
  request.write.timing.elapsed = now - call_start_time_;
  request.write.timeout = kMaxAnswerAge;
  connection->start_call(
      request,
      [this, &on_reply,
       weak_query = std::weak_ptr(query_)](const StatusOr<ReserveResendReply>& reply) {
        const std::shared_ptr<Query> query = weak_query.lock();
        if (!query) return;  // This object may be gone too.
        if (!reply.ok() && find_refusal(reply.status()) != Refusal::kConditionFailed) {
          // A moving group says nothing about overlaps, so the new connection is kept.
          query->renewal_time = query->send_time + kRetryDelay;
          return;
        }
        query->renewal_time = query->send_time + kMaxAnswerAge;
        const Duration elapsed = clock_.now() - call_start_time_;
        // A delayed piece that is overtaken would get ESTALE on its old connection too.
        query->is_late =
            reply.ok() && (reply->is_late || (reply->is_overtaken && elapsed >= kTicketLifetime));
        query->is_granted = reply.ok() && (query->is_late || !reply->age ||
                                           is_provably_older(*reply->age, elapsed));
        on_reply.schedule();
      },
      Destination::make(primary));
  return std::nullopt;
}

void ResendReservation::handle_replacement() {
  if (query_) query_->is_used = true;
}

void ResendReservation::handle_answer() {
  query_.reset();
  const std::optional<TimePoint> expiry_time = std::exchange(expiry_time_, std::nullopt);
  if (expiry_time && clock_.now() > *expiry_time) {
    hit_probe<"client.resend_reservation_expired">();
    has_lost_attempt_ = true;
  }
}

void ResendReservation::handle_missing_answer() {
  const std::shared_ptr<Query> query = std::exchange(query_, nullptr);
  expiry_time_.reset();
  if (query && query->is_used && !query->is_late) {
    expiry_time_ = query->send_time + kResendReservationLifetime -
                   kResendReservationLifetime / kClockDriftDivisor;
  } else {
    has_lost_attempt_ = true;
  }
}

}  // namespace ldfs
