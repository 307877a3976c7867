#include "server/write/no_space_policy.h"

#include <gtest/gtest.h>

#include "common/system_inode.h"

namespace ldfs {
namespace {

// Returns whether a write gets ENOSPC just before its timeout, if one of `inode` has passed it.
bool gets_no_space_error(InodeId inode) {
  const TimePoint start_time;
  const WriteAttempt attempt{.request = {.timeout = 10s}, .arrival_time = start_time};
  const WriteAttempt other{.target = {.inode = inode}, .arrival_time = start_time + 5s};
  NoSpacePolicy policy;
  EXPECT_FALSE(policy.record_admission(Admission::kReclaiming, attempt, start_time));
  EXPECT_FALSE(policy.record_admission(Admission::kAdmitted, other, start_time + 5s));
  EXPECT_FALSE(policy.record_admission(Admission::kReclaiming, attempt, start_time + 5s));
  return policy.record_admission(Admission::kReclaiming, attempt, start_time + 9900ms);
}

TEST(NoSpacePolicyTest, OnlyAWriteOutsideTheReserveShowsThatReclamationProgresses) {
  EXPECT_FALSE(gets_no_space_error(2));
  EXPECT_TRUE(gets_no_space_error(kFirstSystemInode));
}

}  // namespace
}  // namespace ldfs
