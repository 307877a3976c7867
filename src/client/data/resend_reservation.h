#pragma once

#include "client/routing/server_clock.h"
#include "protocol/data_messages.h"
#include "transport/connection.h"

namespace ldfs {

// Tells for one piece whether an unanswered attempt is lost. It is not if the client itself ended
// the connection after the primary had granted a ReserveResendRequest, and the resend is answered
// within the lifetime of that reservation.
class ResendReservation {
 public:
  // `request` must outlive this object.
  ResendReservation(Clock& clock, const WriteRequestView& request, TimePoint call_start_time)
      : clock_(clock), request_(request), call_start_time_(call_start_time) {}

  // False if the piece is late already, or never uses a ticket.
  bool is_needed() const { return !has_lost_attempt_ && !request_.accepts_equal_bytes; }
  // Returns whether `primary` has granted a reservation on `connection`. If that is unknown or
  // outdated, it asks, returns nothing, and schedules `on_reply` when the answer arrives.
  std::optional<bool> poll_reservation(const std::shared_ptr<Connection>& connection,
                                       ServerId primary, DeferredCall& on_reply);
  // The client has reset the connection of the attempt in flight, after all reservations.
  void handle_replacement();

  // One of these follows each attempt.
  void handle_answer();
  void handle_missing_answer();

  bool has_lost_attempt() const { return has_lost_attempt_; }
  bool is_resend_pending() const { return expiry_time_.has_value(); }

 private:
  struct Query {
    std::weak_ptr<Connection> connection;
    ServerId primary = 0;
    TimePoint send_time;
    TimePoint renewal_time = TimePoint::max();  // After it, the query is repeated.
    std::optional<bool> is_granted;
    bool is_late = false;
    bool is_used = false;
  };

  Clock& clock_;
  const WriteRequestView& request_;
  TimePoint call_start_time_;
  std::shared_ptr<Query> query_;          // The last one during the attempt in flight.
  std::optional<TimePoint> expiry_time_;  // A lower bound, until the resend is answered.
  bool has_lost_attempt_ = false;
};

}  // namespace ldfs
