#include "ordering/conflict_rule.h"

#include <algorithm>

namespace ldfs {
namespace {

// The drift of the clocks and the rounding of the records' times both grow with the call's age.
Duration get_max_error(const PieceState& piece) {
  return piece.is_late ? kOvertakingWindow : kMaxClockError + (piece.min_age / kClockErrorDivisor);
}

Duration get_window(const PieceState& piece) {
  if (piece.is_truncate) return get_max_error(piece);
  return piece.is_late ? 0s : kOvertakingWindow;
}

// Whether a call that is at least `age` old provably started at most `delay` after that of `piece`.
bool has_started_within(const PieceState& piece, Duration age, Duration delay) {
  return age + delay > piece.max_age;
}

ConflictAction compare_data(const PieceState& piece, Duration age, Duration age_error,
                            std::optional<Duration> max_start_delay = std::nullopt) {
  if (has_started_within(piece, age, get_window(piece))) return ConflictAction::kReplace;
  // Only the primary's clock has just been read. Another one may have stood still since the client
  // read it, so `max_start_delay` decides only what the ages leave open.
  const Duration min_delay = piece.min_age - (age + age_error);
  if (min_delay >= get_window(piece)) return ConflictAction::kRefuse;
  const Duration max_delay =
      std::min(piece.max_age - age, max_start_delay.value_or(Duration::max()));
  if (max_delay < get_window(piece)) return ConflictAction::kReplace;
  if (piece.can_compare_again) return ConflictAction::kCompareAgain;
  return min_delay < 0s && max_delay < get_max_error(piece) ? ConflictAction::kReplace
                                                            : ConflictAction::kRefuse;
}

}  // namespace

ConflictAction decide_conflict(const PieceState& piece, const ConflictAges& ages,
                               std::optional<Duration> max_start_delay) {
  // The piece itself may have been applied, and a second append would break P6.
  if (ages.expired_age && !has_started_within(piece, *ages.expired_age, 0s)) {
    return piece.can_compare_again && *ages.expired_age > piece.min_age
               ? ConflictAction::kCompareAgain
               : ConflictAction::kRefuse;
  }
  // Replacing a tombstone loses no data, so it takes a proof that the truncate is younger.
  const Duration tombstone_window = piece.is_late ? 0s : get_max_error(piece);
  if (ages.tombstone_age && *ages.tombstone_age + tombstone_window < piece.min_age)
    return ConflictAction::kRefuse;
  ConflictAction action = ConflictAction::kReplace;
  if (ages.age) action = compare_data(piece, *ages.age, ages.age_error, max_start_delay);
  // A reboot may have lowered this age by any amount, so it is no reason to doubt another clock.
  if (ages.recovered_age && max_start_delay.value_or(Duration::max()) >= get_window(piece))
    action = std::max(action, compare_data(piece, *ages.recovered_age, 0s));
  return action;
}

bool may_follow_ticket(const PieceState& piece, std::optional<Duration> ticket_age) {
  return !ticket_age || has_started_within(piece, *ticket_age, get_window(piece));
}

}  // namespace ldfs
