// The parts of the write messages that decide whether a piece may replace newer records.
#pragma once

#include <optional>
#include <vector>

#include "common/record.h"
#include "protocol/cluster_map.h"

namespace ldfs {

inline constexpr Duration kTicketLifetime = 500ms;
inline constexpr Duration kResendReservationLifetime = 5s;

// A time on the monotonic clock of one server process.
struct ServerTime {
  BootId boot_id = 0;
  Duration time{};
};

inline constexpr size_t kMaxOwnPieces = 2048;  // Twice what a call's window holds.

struct OwnPiece {
  uint64_t request_number = 0;
  Version version;  // Once it has succeeded. The primary knows the numbers of only recent records.

  bool operator==(const OwnPiece&) const = default;
};

// What an attempt tells the primary about its call.
struct WriteTiming {
  Duration elapsed{};  // Since the call started.
  // An upper bound on the start of the call, which unlike `elapsed` is independent of this
  // request's delay. Another process ignores it.
  std::optional<ServerTime> max_start_time;
  // The session's requests with lower numbers are those of calls that started earlier.
  uint64_t first_request_number = 0;
  // Up to kMaxOwnPieces pieces of the same list, whose records a Conflict's ages leave out.
  std::vector<OwnPiece> own_pieces;
  std::optional<ServerTime> fence_time;  // For WriteReply::requested_fences.
};

// Ages are lower bounds on the time since the youngest conflicting call started.
struct Conflict {
  uint64_t ticket = 0;
  // Whether the next attempt may leave out the payload.
  bool is_payload_retained = false;
  // Over the records whose times some member has measured. Empty if none.
  std::optional<Duration> age;
  // Over the other records, whose times were lost in a restart of all members. Empty if none.
  std::optional<Duration> recovered_age;
  // Since the group's last failover. Empty if the request's fence is more recent.
  std::optional<Duration> failover_age;
  // Since the last record whose write id has expired was ordered. Empty unless the request has an
  // unanswered attempt, which may have appended such a record.
  std::optional<Duration> expired_age;
  Version fence;  // The group's last version when the ages were measured.
  // The lowest upper bound on the time since a conflicting record was ordered. So some conflicting
  // call had not returned that long ago. Empty if there is none.
  std::optional<Duration> max_age;
  std::optional<Duration> ticket_age;  // Over the overlapping tickets. Empty if none.
  // For each of the request's `compared_ranges`, the lower of `age` and `recovered_age`.
  std::vector<std::optional<Duration>> range_ages;
  bool has_only_tombstones = false;  // Whether that is known. False for a truncate.
  // For `accepts_equal_bytes`: ascending indexes of `compared_ranges` that are known to conflict.
  std::vector<uint32_t> differing_ranges;
  // For a truncate: a lower bound on the age of each conflicting call, other than truncates and
  // extensions. Empty if there is none.
  std::optional<Duration> write_age;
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
