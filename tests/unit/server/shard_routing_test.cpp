#include "server/shard_routing.h"

#include <gtest/gtest.h>

#include "protocol/data_messages.h"
#include "protocol/layout.h"

namespace ldfs {
namespace {

constexpr uint32_t kShardCount = 4;

TEST(ShardRoutingTest, WriteGoesToTheShardOfItsGroup) {
  WriteRequest request;
  for (; request.group < 2 * kShardCount; ++request.group) {
    // The capability of a later release is longer.
    request.capability.received_layout.unknown_fields.push_back('x');
    const ShardRoute route =
        route_frame({WriteRequest::kType, 1, encode_message(request)}, kShardCount).value();
    ASSERT_EQ(route.parts.size(), 1);
    EXPECT_EQ(route.parts.front().shard_index, locate_shard(request.group, kShardCount));
  }
}

TEST(ShardRoutingTest, WriteThatEndsInItsCapabilityIsMalformed) {
  const MessageBody body(encode_message(WriteRequest{}).slice(0, 10));
  EXPECT_EQ(get_errno(route_frame({WriteRequest::kType, 1, body}, kShardCount).status()), EBADMSG);
}

}  // namespace
}  // namespace ldfs
