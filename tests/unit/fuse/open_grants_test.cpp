#include "fuse/open_grants.h"

#include <gtest/gtest.h>

#include "preload/protocol.h"
#include "simulator/simulator.h"

namespace ldfs {
namespace {

class OpenGrantsTest : public testing::Test {
 protected:
  static constexpr pid_t kThreadId = 5;

  // Returns the capability of a manager of a later release.
  static Capability make_capability(size_t unknown_size) {
    return {.layout = {.inode = 7},
            .can_read = true,
            .received_layout = {.unknown_fields = std::string(unknown_size, 'x')}};
  }

  Simulator simulator_{1};
  OpenGrants grants_{simulator_.add_process("mount").get_clock(), Key{1}};
  const User user_{1000};
};

TEST_F(OpenGrantsTest, KeepsUnknownFieldsOfCapability) {
  const Capability capability = make_capability(8);
  const std::string name = grants_.issue_grant({.capability = capability}, user_);
  ASSERT_TRUE(grants_.present_grant(name, kThreadId, user_).ok());
  const auto opened = grants_.redeem_grant(kThreadId, user_.uid, {.base = 7}, {.can_read = true});
  EXPECT_TRUE(opened && opened->capability == capability);
}

TEST_F(OpenGrantsTest, RanksOfOneGrantShareItsFirstRedemptionTime) {
  const auto redeem_later = [&](const std::string& name) {
    simulator_.run_for(1ms);
    EXPECT_TRUE(grants_.present_grant(name, kThreadId, user_).ok());
    EXPECT_TRUE(grants_.redeem_grant(kThreadId, user_.uid, {.base = 7}, {.can_read = true}));
    return grants_.get_first_redemption_time();
  };
  const std::string name = grants_.issue_grant({.capability = make_capability(0)}, user_);
  const TimePoint first_time = redeem_later(name);
  EXPECT_EQ(redeem_later(name), first_time);
  EXPECT_GT(redeem_later(grants_.issue_grant({.capability = make_capability(0)}, user_)),
            first_time);
}

TEST_F(OpenGrantsTest, JobNameTakesNoSpace) {
  Capability capability = make_capability(0);
  capability.job_name.assign(500, 'j');
  const std::string name = grants_.issue_grant({.capability = capability}, user_);
  EXPECT_TRUE(OpenGrants::is_grant(name));
  EXPECT_TRUE(grants_.present_grant(name, kThreadId, user_).ok());
}

TEST_F(OpenGrantsTest, OversizedGrantFitsNameAndIsInvalid) {
  const std::string name = grants_.issue_grant({.capability = make_capability(500)}, user_);
  EXPECT_TRUE(OpenGrants::is_grant(name));
  EXPECT_LT(name.size(), sizeof(preload::OpenGrant::name));
  EXPECT_EQ(get_errno(grants_.present_grant(name, kThreadId, user_).status()), ENOENT);
}

}  // namespace
}  // namespace ldfs
