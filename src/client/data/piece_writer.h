#pragma once

#include "client/data/call_start.h"
#include "client/file_handle.h"
#include "client/routing/routed_request.h"

namespace ldfs {

// What the pieces of one write or truncate share.
struct WriteCall {
  CallStart& start;
  TimePoint start_time;  // Later than `start` for a part of a list.
  IoOptions options;
  // The session's low-water mark, which advances while the call runs.
  const uint64_t& low_water_mark;

  // Fails with ECANCELED if the caller has died.
  Status check_caller() const;
};

// The fields of the same names in a WriteReply or its Conflict.
struct WriteResult {
  std::optional<uint64_t> append_offset;
  Version record_version;
  std::vector<uint32_t> differing_ranges;
};

// Sets the ranges and the payload of `request` to `parts`, which are ascending and in one stripe.
void set_piece_parts(WriteRequestView& request, std::span<const IoRange> parts);

// Takes one piece through its attempts: the client's half of the write ordering rules.
//
// A piece is late if it has lost an attempt or its connection to the primary, or if its group has
// failed over during the call. A late piece replaces only calls that provably started before its
// own. Refusals, handovers and reserved resends do not make it late.
//
// A piece is delayed from kTicketLifetime after the start of its call. It then replaces no write
// that is known to be younger. Its tickets may expire in transit, so it raises its fence over the
// records that it may replace.
//
// A late or delayed piece goes ahead of a younger call that only holds a ticket.
// tests/models/handover.pml checks these rules.
class PieceWriter {
 public:
  // `request` has the piece's target, request number and payload, and the fence of its call.
  // With IoOptions::refused_ranges, `parts` has the piece's part of each element of the list.
  PieceWriter(Router& router, const WriteCall& call, WriteRequestView request, TimePoint deadline,
              std::vector<IoRange> parts = {});

  // A conflict fails a conditional request with Refusal::kConditionFailed.
  Task<Status> write_piece();
  // Those of `parts` that write_piece() has given up, without failing, instead of ESTALE.
  const std::vector<IoRange>& get_overtaken_parts() const { return overtaken_parts_; }
  // The whole piece may replace the records up to this version.
  Version get_fence() const { return whole_piece_fence_.value_or(request_.fence); }
  const WriteResult& get_result() const { return result_; }

 private:
  struct HeldTicket {
    uint64_t number = 0;
    bool is_payload_retained = false;
    TimePoint expiry_time;  // An upper bound.
    bool requires_fence = false;
  };

  struct ReceivedConflict : Conflict {
    TimePoint send_time;  // Of the attempt.
    Duration server_time{};
  };

  void record_first_transmission();
  void record_reply(const WriteReply& reply, TimePoint send_time);
  WriteRequestView prepare_attempt();
  bool needs_payload() const {
    return !is_comparison_pending_ && !(ticket_ && ticket_->is_payload_retained);
  }
  ServerClock& get_server_clock() const {
    return router_.get_pool().get_server_clock(route_.get_server());
  }
  // Whether a call with `age` in `conflict` provably started before `time`. True without an age.
  bool has_started_before(const ReceivedConflict& conflict, std::optional<Duration> age,
                          TimePoint time) const;
  Status handle_conflict(const ReceivedConflict& conflict);
  Status handle_delayed_conflict(const ReceivedConflict& conflict);
  // Asks for the ages again if `is_open`, a few times. Otherwise gives up the parts that have a
  // call which may have started after `limit`, and fails with ESTALE if no other remains.
  Status repeat_comparison(const ReceivedConflict& conflict, bool is_open, TimePoint limit);
  bool has_comparable_parts() const { return parts_.size() > 1 && parts_.size() <= kMaxListRanges; }
  // Returns false if all parts remain, or none.
  bool remove_overtaken_parts(const ReceivedConflict& conflict, TimePoint limit);
  Task<Status> handle_failure(Status error);
  bool is_late(const ReceivedConflict& conflict) const;
  // The lowest age of the conflicting records that this piece may not simply replace.
  std::optional<Duration> get_record_age(const Conflict& conflict) const;
  // The age that this call's must be below for it to overwrite. Empty if there is no such limit.
  std::optional<Duration> get_limiting_age(const Conflict& conflict) const;

  Router& router_;
  Clock& clock_;
  const WriteCall& call_;
  WriteRequestView request_;
  std::vector<IoRange> parts_;
  std::vector<IoRange> overtaken_parts_;
  std::optional<Version> whole_piece_fence_;  // When the first parts were removed.
  TimePoint deadline_;
  ResendReservation reservation_;
  RoutedRequest route_;
  std::optional<HeldTicket> ticket_;
  std::shared_ptr<Connection> conflict_connection_;  // On which the last conflict arrived.
  bool is_resent_ = false;                           // Other than in answer to a conflict.
  bool is_known_late_ = false;  // A raised fence hides a failover from later conflicts.
  uint32_t open_comparison_count_ = 0;
  bool is_comparison_pending_ = false;  // The next attempt only asks for the ages.
  // Once delayed, the piece replaces only calls that started before this time.
  TimePoint start_limit_ = TimePoint::max();
  Version first_conflict_fence_;
  WriteResult result_;
};

}  // namespace ldfs
