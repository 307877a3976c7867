#include "ordering/conflict_rule.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

using enum ConflictAction;

// The call is 1 s old. With a slow clock sample, it is between 0.8 s and 1 s old.
constexpr PieceState kPiece{.min_age = 1000ms, .max_age = 1000ms};
constexpr PieceState kLatePiece{.min_age = 1000ms, .max_age = 1000ms, .is_late = true};
constexpr PieceState kSlowPiece{.min_age = 800ms, .max_age = 1000ms};
constexpr PieceState kSlowLatePiece{.min_age = 800ms, .max_age = 1000ms, .is_late = true};
constexpr PieceState kOpenPiece{.min_age = 800ms, .max_age = 1000ms, .can_compare_again = true};
constexpr PieceState kTruncate{.min_age = 1s, .max_age = 1s, .is_truncate = true};

struct RuleCase {
  std::string_view name;
  PieceState piece;
  ConflictAges ages;
  ConflictAction expected_action;
  std::optional<Duration> max_start_delay;
};

std::vector<RuleCase> list_rule_cases() {
  // A copy with a round trip of 1 s has left the age open.
  const ConflictAges copied_ages{.age = 500ms, .age_error = 1s};
  return {
      {"no record", kLatePiece, {}, kReplace},
      {"older call", kPiece, {.age = 1001ms}, kReplace},
      {"younger call inside the window", kPiece, {.age = 991ms}, kReplace},
      {"younger call at the end of the window", kPiece, {.age = 990ms}, kRefuse},
      {"late, older call", kLatePiece, {.age = 1001ms}, kReplace},
      {"late, no window", kLatePiece, {.age = 999ms}, kRefuse},

      {"inside the clock error", kSlowPiece, {.age = 801ms}, kReplace},
      {"beyond the clock error", kSlowPiece, {.age = 799ms}, kRefuse},
      {"inside the rounding", kPiece, {.age = 950ms, .age_error = 51ms}, kReplace},
      {"beyond the rounding", kPiece, {.age = 950ms, .age_error = 49ms}, kRefuse},
      {"inside the maximum error", {.min_age = 0s, .max_age = 1s}, {.age = 501ms}, kReplace},
      {"beyond the maximum error", {.min_age = 0s, .max_age = 1s}, {.age = 499ms}, kRefuse},
      {"long call, inside 1%", {100s, 100s}, {.age = 98'600ms, .age_error = 2s}, kReplace},
      {"long call, beyond 1%", {100s, 100s}, {.age = 98'400ms, .age_error = 2s}, kRefuse},
      {"late, inside the maximum error", kSlowLatePiece, {.age = 991ms}, kReplace},
      {"late, beyond the maximum error", kSlowLatePiece, {.age = 989ms}, kRefuse},

      {"open, provably older", kOpenPiece, {.age = 991ms}, kReplace},
      {"open, possibly older", kOpenPiece, {.age = 900ms}, kCompareAgain},
      {"open, possibly inside the window", kOpenPiece, {.age = 791ms}, kCompareAgain},
      {"open, provably younger", kOpenPiece, {.age = 789ms}, kRefuse},

      {"copy, unknown clock", kLatePiece, copied_ages, kRefuse},
      {"copy, older call", kLatePiece, copied_ages, kReplace, -1ms},
      {"copy, inside the maximum error", kLatePiece, copied_ages, kReplace, 9ms},
      {"copy, beyond the maximum error", kLatePiece, copied_ages, kRefuse, 11ms},
      {"copy, open", kOpenPiece, copied_ages, kReplace, -1ms},
      {"copy, stopped clock", kLatePiece, {.age = 500ms, .age_error = 1ms}, kRefuse, -1s},

      {"lost time, restart before the call", kLatePiece, {.recovered_age = 2s}, kReplace},
      {"lost time, restart during the call", kPiece, {.recovered_age = 500ms}, kRefuse},
      {"reboot, unknown clock", kPiece, {.recovered_age = 0s}, kRefuse},
      {"reboot, older call", kLatePiece, {.recovered_age = 0s}, kReplace, -1ms},
      {"reboot, younger call", kPiece, {.recovered_age = 0s}, kRefuse, 11ms},
      {"reboot, late, no window", kLatePiece, {.recovered_age = 0s}, kRefuse, 1ms},
      {"reboot beside a younger call", kPiece, {.age = 0s, .recovered_age = 0s}, kRefuse, -1ms},
      {"lost time beside an open result", kOpenPiece, {.age = 900ms, .recovered_age = 0s}, kRefuse},

      {"truncate inside the window", kPiece, {.tombstone_age = 491ms}, kReplace},
      {"truncate beyond the window", kPiece, {.tombstone_age = 489ms}, kRefuse},
      {"younger truncate over older data", kPiece, {.age = 2s, .tombstone_age = 0s}, kRefuse},
      {"younger truncate and data", kPiece, {.age = 0s, .tombstone_age = 0s}, kRefuse},
      {"late, possibly older truncate", kSlowLatePiece, {.tombstone_age = 801ms}, kReplace},
      {"late, younger truncate", kSlowLatePiece, {.tombstone_age = 799ms}, kRefuse},

      {"write id expired before the call", kPiece, {.age = 2s, .expired_age = 1001ms}, kReplace},
      {"expiry has no window", kPiece, {.age = 2s, .expired_age = 999ms}, kRefuse},
      {"expiry has no clock error", kSlowPiece, {.age = 2s, .expired_age = 999ms}, kRefuse},
      {"open expiry", kOpenPiece, {.age = 2s, .expired_age = 999ms}, kCompareAgain},
      {"expiry in a reboot", kPiece, {.recovered_age = 0s, .expired_age = 0s}, kRefuse, -1ms},

      {"truncate, inside the window", kTruncate, {.age = 501ms}, kReplace},
      {"truncate, beyond the window", kTruncate, {.age = 489ms, .age_error = 1s}, kRefuse},
      {"truncate, lost time", kTruncate, {.recovered_age = 0s}, kRefuse},
  };
}

TEST(ConflictRuleTest, DecidesEachCaseOfTheTable) {
  for (const auto& [name, piece, ages, expected_action, max_start_delay] : list_rule_cases())
    EXPECT_EQ(decide_conflict(piece, ages, max_start_delay), expected_action) << name;
}

TEST(ConflictRuleTest, FollowsOnlyTicketsThatAreProvablyInsideTheWindow) {
  EXPECT_TRUE(may_follow_ticket(kLatePiece, std::nullopt));
  EXPECT_TRUE(may_follow_ticket(kPiece, 991ms));
  EXPECT_FALSE(may_follow_ticket(kSlowPiece, 989ms));
  EXPECT_FALSE(may_follow_ticket(kLatePiece, 999ms));
}

}  // namespace
}  // namespace ldfs
