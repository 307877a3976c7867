#include "namespace/change_order.h"

#include <gtest/gtest.h>

#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr ChangeSubject kSubject = UINT64_MAX;

class ChangeOrderTest : public testing::Test {
 protected:
  // Returns the errno for a call that replaces kSubject.
  int admit_change(Duration start_time, Duration send_time, Duration now,
                   std::optional<uint64_t> priority_call_id = std::nullopt) {
    return get_errno(order_.admit_change(
        {{kSubject}, {kSubject}}, {TimePoint(start_time), TimePoint(send_time), priority_call_id},
        TimePoint(now)));
  }
  void add_other_changes(Duration now) {
    for (int count = 0; count < 100'000; ++count)
      ASSERT_EQ(order_.admit_change({{next_subject_++}}, {TimePoint(now)}, TimePoint(now)),
                OkStatus());
  }

  const int deferral_error_ = get_errno(make_outcome_status(RequestOutcome::kDeferred, ""));
  ChangeOrder order_{TimePoint(10s), 1s};
  ChangeSubject next_subject_ = 0;
};

TEST_F(ChangeOrderTest, RefusesAnAttemptFromBeforeItsHistoryOrALaterCall) {
  EXPECT_EQ(admit_change(9s, 9s, 11s), kOutdatedAttemptError);
  EXPECT_EQ(admit_change(12s, 12s, 12s), 0);
  EXPECT_EQ(admit_change(11s, 11s, 13s), kOutdatedAttemptError);
  EXPECT_EQ(admit_change(11s, 13s, 13s), 0);
  EXPECT_EQ(admit_change(11s, 11500ms, 14s), kOutdatedAttemptError);
}

TEST_F(ChangeOrderTest, RefusesAnAttemptThatPrecedesAForgottenChange) {
  EXPECT_EQ(admit_change(12s, 12s, 12s), 0);
  for (Duration now = 13s; now < 60s; now += 10s) {
    add_other_changes(now);
    EXPECT_EQ(admit_change(11s, 11s, now), kOutdatedAttemptError);
  }
  EXPECT_EQ(admit_change(11s, 50s, 54s), 0);
}

TEST_F(ChangeOrderTest, ReservationEndsWithItsCallOrItsDuration) {
  EXPECT_EQ(admit_change(12s, 12s, 12s), 0);
  EXPECT_EQ(admit_change(11s, 11s, 13s, 1), kOutdatedAttemptError);
  EXPECT_EQ(admit_change(13100ms, 13100ms, 13100ms), deferral_error_);
  EXPECT_EQ(admit_change(11s, 13s, 13200ms, 1), 0);
  order_.release_reservations(1);
  EXPECT_EQ(admit_change(13100ms, 13100ms, 13300ms), 0);

  EXPECT_EQ(admit_change(11s, 13s, 13300ms, 2), kOutdatedAttemptError);
  EXPECT_EQ(admit_change(13400ms, 13400ms, 14200ms), deferral_error_);
  EXPECT_EQ(admit_change(13400ms, 13400ms, 14300ms), 0);
}

}  // namespace
}  // namespace ldfs
