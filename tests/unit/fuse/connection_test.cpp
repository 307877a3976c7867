#include "fuse/connection.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

TEST(FuseConnectionTest, ReplyHasNoErrorThatDisablesAnOperationOrIsRejected) {
  for (const int error_number : {ENOSYS, 512, 70'000})
    EXPECT_EQ(get_reply_errno(make_status(error_number, "from a peer")), EIO) << error_number;
  EXPECT_EQ(get_reply_errno(make_status(ENOSPC, "from a peer")), ENOSPC);
  EXPECT_EQ(get_reply_errno(OkStatus()), 0);
}

}  // namespace
}  // namespace ldfs
