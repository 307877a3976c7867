#pragma once

#include "client/file_handle.h"
#include "client/routed_request.h"

namespace ldfs {

// What the pieces of one write or truncate share.
struct WriteCall {
  TimePoint start_time;
  IoOptions options;
  // The session's low-water mark, which advances while the call runs.
  const uint64_t& low_water_mark;

  // Fails with ECANCELED if the caller has died.
  Status check_caller() const;
};

// The fields of the same names in a WriteReply.
struct WriteResult {
  std::optional<uint64_t> append_offset;
  Version record_version;
};

// Takes one piece through its attempts: the client's half of the write ordering rules.
//
// A piece is late if it has lost an attempt or its connection to the primary, or if its group has
// failed over during the call. A late piece replaces only calls that provably started before its
// own. Refusals, handovers and reserved resends do not make it late.
//
// A piece is delayed from kTicketLifetime after its first transmission. It then replaces no call
// that is known to have started after that transmission. Its tickets may expire in transit, so it
// raises its fence over the records that it may replace. tests/models/handover.pml checks these
// rules.
class PieceWriter {
 public:
  // `request` has the piece's target, request number and payload, and the fence of its call.
  PieceWriter(Router& router, const WriteCall& call, WriteRequestView request, TimePoint deadline);

  // A conflict fails a conditional request with Refusal::kConditionFailed.
  Task<Status> write_piece();
  const WriteResult& get_result() const { return result_; }

 private:
  struct HeldTicket {
    uint64_t number = 0;
    bool is_payload_retained = false;
    TimePoint expiry_time;  // An upper bound.
  };

  void record_first_transmission();
  WriteRequestView prepare_attempt();
  bool stage_payload();
  bool needs_payload() const {
    return !is_comparison_pending_ && !(ticket_ && ticket_->is_payload_retained);
  }
  // `send_time` is that of the attempt that got `conflict`.
  Status handle_conflict(const Conflict& conflict, TimePoint send_time);
  Status handle_delayed_conflict(const Conflict& conflict, TimePoint send_time);
  // Asks for the ages again if `is_open`, a few times. Otherwise fails with ESTALE.
  Status repeat_comparison(bool is_open);
  Task<Status> handle_failure(Status error);
  // The age that this call's must be below for it to overwrite. Empty if there is no such limit.
  std::optional<Duration> get_limiting_age(const Conflict& conflict) const;

  Router& router_;
  Clock& clock_;
  const WriteCall& call_;
  WriteRequestView request_;
  TimePoint deadline_;
  ResendReservation reservation_;
  RoutedRequest route_;
  std::optional<HeldTicket> ticket_;
  std::shared_ptr<Connection> conflict_connection_;  // On which the last conflict arrived.
  bool is_resent_ = false;                           // Other than in answer to a conflict.
  uint32_t open_comparison_count_ = 0;
  bool is_comparison_pending_ = false;  // The next attempt only asks for the ages.
  TimePoint first_send_time_ = TimePoint::max();
  Version first_conflict_fence_;
  WriteResult result_;
};

}  // namespace ldfs
