#include "ordering/resend_reservations.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

class ResendReservationsTest : public testing::Test {
 protected:
  static constexpr WriteId kOwner{{1, 0}, 1};
  static constexpr WriteId kOther{{2, 0}, 1};
  static constexpr uint64_t kConnectionId = 7;

  void SetUp() override { ASSERT_TRUE(table_.try_reserve(kConnectionId, kOwner, target_, now_)); }

  ResendReservations table_;
  FileRange target_{1, {100, 200}};
  TimePoint now_;
};

TEST_F(ResendReservationsTest, DelaysOnlyOverlappingWritesOfOthers) {
  EXPECT_TRUE(table_.admit_append(kOwner, target_, now_));
  EXPECT_TRUE(table_.admit_append(kOther, {1, {200, 300}}, now_));
  EXPECT_TRUE(table_.admit_append(kOther, {2, {100, 200}}, now_));
  EXPECT_FALSE(table_.admit_append(kOther, {1, {199, 300}}, now_));
  EXPECT_FALSE(table_.try_reserve(kConnectionId, kOther, {1, {199, 300}}, now_));
  table_.remove_write(kOwner);
  EXPECT_TRUE(table_.admit_append(kOther, target_, now_));
}

TEST_F(ResendReservationsTest, IsNotRenewedOnceItHasDelayedAWrite) {
  EXPECT_TRUE(table_.try_reserve(kConnectionId + 1, kOwner, target_, now_ + 1s));
  table_.remove_connection(kConnectionId + 1);
  EXPECT_FALSE(table_.admit_append(kOther, target_, now_ + 2s));
  EXPECT_FALSE(table_.try_reserve(kConnectionId + 2, kOwner, target_, now_ + 3s));
  EXPECT_TRUE(table_.admit_append(kOther, target_, now_ + kResendReservationLifetime));
}

TEST_F(ResendReservationsTest, SizeIsBounded) {
  uint64_t count = 1;
  while (table_.try_reserve(kConnectionId, {kOther.session, count}, {2, {count, count + 1}}, now_))
    ASSERT_LT(++count, 10'000);
  table_.remove_connection(kConnectionId);
  EXPECT_TRUE(table_.try_reserve(kConnectionId, kOther, target_, now_));
}

}  // namespace
}  // namespace ldfs
