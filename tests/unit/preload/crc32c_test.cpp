#include "preload/crc32c.h"

#include <gtest/gtest.h>

#include <random>

#include "common/checksum.h"

namespace ldfs::preload {
namespace {

TEST(PreloadCrc32cTest, MatchesIsalForEveryLengthAndAlignment) {
  std::mt19937 random(1);
  std::string bytes(1 << 20, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  for (size_t length = 0; length < 5000; ++length) {
    const std::string_view part = std::string_view(bytes).substr(random() % 64, length);
    ASSERT_EQ(try_compute_crc32c(part), compute_crc32c(part)) << "length=" << length;
  }
  EXPECT_EQ(try_compute_crc32c(bytes), compute_crc32c(bytes));
}

}  // namespace
}  // namespace ldfs::preload
