// Decides whether a piece may replace the records above its fence.
//
// A piece replaces another call's data if that call provably started before its own, plus a window:
// kOvertakingWindow, or 0 if the piece is late. Within the error of the clocks, a call that
// returned just before this one looks like one that started just after it. The piece replaces that
// too, but only up to a fixed error. docs/internals/ordering.md has the reasons.
#pragma once

#include "protocol/conflict.h"

namespace ldfs {

inline constexpr int kClockDriftDivisor = kServerDriftDivisor;

// What a client knows about its piece when a conflict arrives.
struct PieceState {
  // Bounds on the age of its call at the time of the conflict, on the primary's clock.
  Duration min_age{};
  Duration max_age{};
  // It has lost an attempt or its connection, or its group has failed over since its first attempt.
  bool is_late = false;
  // Whether it may ask again, since each reply can narrow the bounds.
  bool can_compare_again = false;
  // A transaction takes longer than kOvertakingWindow, so a truncate's window is the fixed error.
  bool is_truncate = false;
};

enum class ConflictAction : uint8_t {
  kReplace,
  kCompareAgain,
  kRefuse,  // Only equal bytes may be written; others get ESTALE.
};

// `max_start_delay` is an upper bound on the time from the start of the piece's call to the last of
// `ages.max_start_times`, if the client knows those clocks.
ConflictAction decide_conflict(const PieceState& piece, const ConflictAges& ages,
                               std::optional<Duration> max_start_delay = std::nullopt);

// Whether `piece` may use a ticket that stays valid after the append of a call with `ticket_age`.
bool may_follow_ticket(const PieceState& piece, std::optional<Duration> ticket_age);

}  // namespace ldfs
