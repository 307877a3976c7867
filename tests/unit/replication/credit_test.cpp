#include "replication/credit.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

TEST(CreditTest, UnsyncedRecordsHoldTheWindow) {
  CreditPool pool{.window_bytes = 1000};
  CreditAccount account(pool);
  CreditBalance balance;
  EXPECT_EQ(balance.check_admission(1), Admission::kWaiting);
  balance.apply_grant(account.grant(kGiB, false, 0));
  EXPECT_EQ(balance.check_admission(1000), Admission::kAdmitted);

  balance.spend(1000);
  account.note_spent(1000);
  account.start_write(1000);
  balance.apply_grant(account.grant(kGiB, false, 0));
  EXPECT_EQ(balance.check_admission(1), Admission::kWaiting);
  account.finish_write(1000);
  balance.apply_grant(account.grant(kGiB, false, 0));
  EXPECT_EQ(balance.check_admission(1000), Admission::kAdmitted);
}

TEST(CreditTest, SpaceIsNeverGrantedTwice) {
  CreditPool pool{.window_bytes = kMiB};
  CreditAccount second(pool);
  CreditBalance balance;
  {
    CreditAccount first(pool);
    EXPECT_EQ(first.grant(1000, false, 900).limit, 900);
    balance.apply_grant(second.grant(1000, false, 900));
    EXPECT_LE(pool.granted_bytes, 1000);
    EXPECT_EQ(balance.check_admission(900), Admission::kFull);
    balance.apply_grant(second.grant(1000, true, 900));
    EXPECT_EQ(balance.check_admission(900), Admission::kReclaiming);
  }
  balance.apply_grant(second.grant(1000, false, 900));
  EXPECT_EQ(balance.check_admission(900), Admission::kAdmitted);
}

TEST(CreditTest, RecallReturnsIdleCredit) {
  CreditPool pool{.window_bytes = kMiB};
  CreditAccount account(pool);
  CreditGrant grant = account.grant(kGiB, false, 0);
  EXPECT_FALSE(account.has_excess(kGiB));
  EXPECT_TRUE(account.has_excess(kMiB));
  grant.is_recalled = true;
  account.note_spent(CreditBalance().apply_grant(grant).value_or(RequestCredit{}).returned_bytes);
  EXPECT_EQ(pool.granted_bytes, 0);
}

TEST(CreditTest, RevokedCreditStaysConsistentWithALateReturn) {
  CreditPool pool{.window_bytes = kMiB};
  CreditAccount account(pool);
  CreditBalance balance;
  CreditGrant recall = account.grant(kGiB, false, 0);
  recall.is_recalled = true;
  account.revoke_unused();
  EXPECT_EQ(pool.granted_bytes, 0);

  account.note_spent(balance.apply_grant(recall).value_or(RequestCredit{}).returned_bytes);
  balance.apply_grant(account.grant(4000, false, 0));
  EXPECT_EQ(pool.granted_bytes, 1000);
  EXPECT_EQ(balance.check_admission(1000), Admission::kAdmitted);
  EXPECT_EQ(balance.check_admission(1001), Admission::kWaiting);
}

}  // namespace
}  // namespace ldfs
