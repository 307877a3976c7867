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

TEST_F(OpenGrantsTest, OversizedGrantFitsNameAndIsInvalid) {
  const std::string name = grants_.issue_grant({.capability = make_capability(500)}, user_);
  EXPECT_TRUE(OpenGrants::is_grant(name));
  EXPECT_LT(name.size(), sizeof(preload::OpenGrant::name));
  EXPECT_EQ(get_errno(grants_.present_grant(name, kThreadId, user_).status()), ENOENT);
}

}  // namespace
}  // namespace ldfs
