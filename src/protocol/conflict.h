// The parts of the write messages that decide whether a piece may replace newer records.
// ordering/conflict_rule.h has the rule.
#pragma once

#include <optional>
#include <vector>

#include "common/record.h"
#include "common/record_times.h"
#include "protocol/cluster_map.h"

namespace ldfs {

inline constexpr Duration kTicketLifetime = 500ms;
inline constexpr Duration kResendReservationLifetime = 5s;

// A piece that is not late may replace the data of a call that started this much after its own.
inline constexpr Duration kOvertakingWindow = 10ms;
// It may also replace the data of a call that the clocks cannot order, if that call provably
// started at most kMaxClockError after its own, plus one part in kClockErrorDivisor of its own age.
inline constexpr Duration kMaxClockError = 500ms;
inline constexpr int kClockErrorDivisor = 100;

struct GroupVersion {
  static constexpr bool kHasFixedLayout = true;

  GroupId group = 0;
  Version version;
};

// A time on the monotonic clock of one server.
struct ServerTime {
  ClockId clock_id = 0;
  Duration time{};
};

inline constexpr size_t kMaxOwnPieces = 2048;  // Twice what a call's window holds.

struct OwnPiece {
  uint64_t request_number = 0;
  Version version;  // Once it has succeeded. The primary knows the numbers of only recent records.

  bool operator==(const OwnPiece&) const = default;
};

// One piece of a combined request.
struct PieceStart {
  static constexpr bool kHasFixedLayout = true;

  ByteRange bounds;
  Duration max_start_time{};  // On the clock of WriteTiming::max_start_time.
};

// What an attempt tells the primary about its call.
struct WriteTiming {
  Duration elapsed{};  // Since the call started.
  // Bounds on the start of the call, which unlike `elapsed` are independent of this request's
  // delay. A server with another clock ignores them.
  std::optional<ServerTime> min_start_time;
  std::optional<ServerTime> max_start_time;
  // The session's requests with lower numbers are those of calls that started earlier.
  uint64_t first_request_number = 0;
  // Up to kMaxOwnPieces pieces of the same list, whose records a Conflict leaves out.
  std::vector<OwnPiece> own_pieces;
  bool requests_fences = false;  // For WriteReply::requested_fences, as of `min_start_time`.
  // For each piece of a combined request, unless all have started within kOvertakingWindow.
  std::vector<PieceStart> piece_starts;
};

// How long ago the calls behind some records started. Each field is the minimum over the records
// that it covers, and is empty if there are none.
struct ConflictAges {
  // A lower bound, over the data records whose times some member has measured.
  std::optional<Duration> age;
  // By how much `age` may be too low because the primary has rounded or copied those times.
  Duration age_error{};
  // Upper bounds on the starts of the calls behind `age` and `recovered_age`, one for each clock
  // that has measured some of them. Unlike those ages, they depend on no copy and no reboot.
  std::vector<ServerTime> max_start_times;
  // A lower bound with an unknown error, over the data records that precede a restart of all
  // members.
  std::optional<Duration> recovered_age;
  // Over the tombstones whose times are known, including the error.
  std::optional<Duration> tombstone_age;
  // Since the last record whose write id has expired was ordered. Empty unless the request has an
  // unanswered attempt, which may have appended such a record.
  std::optional<Duration> expired_age;
};

struct Conflict {
  uint64_t ticket = 0;
  // Whether the next attempt may leave out the payload.
  bool is_payload_retained = false;
  ConflictAges ages;  // Of the records above the request's fence.
  // Since the group's last failover. Empty if the request's fence is more recent.
  std::optional<Duration> failover_age;
  Version fence;        // The group's last version when the ages were measured.
  Version start_fence;  // A version that was ordered by WriteTiming::min_start_time.
  // A lower bound on the age of the calls with overlapping tickets. Empty if there are none.
  std::optional<Duration> ticket_age;
  std::vector<ConflictAges> range_ages;  // For each of the request's `compared_ranges`.
  // For `accepts_equal_bytes`: ascending indexes of `compared_ranges` that are known to conflict.
  std::vector<uint32_t> differing_ranges;
};

struct ReserveResendReply {
  // The youngest of the ages that a Conflict would have. Empty if the resend would have none.
  std::optional<Duration> age;
  // The group has failed over during the call, so the piece is late and nothing is reserved.
  bool is_late = false;
  // A younger call may have overlapped the piece already, so nothing is reserved.
  bool is_overtaken = false;
};

}  // namespace ldfs
