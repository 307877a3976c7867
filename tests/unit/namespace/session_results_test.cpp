#include "namespace/session_results.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

// A manager of another release encodes the same request with other fields.
TEST(StoredRequestDigestTest, ComparesChecksumsOnlyWithinOneRelease) {
  const StoredRequestDigest digest{MessageType::kOpen, 1, 10};
  EXPECT_TRUE(digest.matches({MessageType::kOpen, 1, 10}));
  EXPECT_FALSE(digest.matches({MessageType::kOpen, 1, 11}));
  EXPECT_TRUE(digest.matches({MessageType::kOpen, 2, 11}));
  EXPECT_FALSE(digest.matches({MessageType::kRename, 2, 10}));
}

}  // namespace
}  // namespace ldfs
