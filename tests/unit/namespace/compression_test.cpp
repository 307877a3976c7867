#include "namespace/cache/compression.h"

#include <gtest/gtest.h>

#include "common/types.h"

namespace ldfs {
namespace {

TEST(CompressionTest, RestoresBytesOfAnyRatio) {
  for (const std::string& bytes : {std::string(), std::string("abc"), std::string(kMiB, '0')}) {
    const std::string compressed = compress_bytes(bytes);
    EXPECT_LT(compressed.size(), 16 + (bytes.size() / 200));
    EXPECT_EQ(decompress_bytes(compressed).value().view(), bytes);
  }
}

TEST(CompressionTest, RefusesATruncatedBlockOrAWrongSize) {
  const std::string compressed = compress_bytes(std::string(1000, '0'));
  for (size_t size = 0; size < compressed.size(); ++size) {
    EXPECT_EQ(get_errno(decompress_bytes(compressed.substr(0, size)).status()), EBADMSG) << size;
  }
  for (size_t index = 0; index < sizeof(uint32_t); ++index) {
    std::string damaged = compressed;
    damaged[index] ^= 1;
    EXPECT_EQ(get_errno(decompress_bytes(damaged).status()), EBADMSG) << index;
  }
}

}  // namespace
}  // namespace ldfs
