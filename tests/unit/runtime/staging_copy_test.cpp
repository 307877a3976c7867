#include "runtime/staging_copy.h"

#include <gtest/gtest.h>

#include <climits>
#include <random>

namespace ldfs {
namespace {

class GatherAlignedTest : public testing::TestWithParam<ZeroCopyRule> {
 protected:
  GatherAlignedTest() { std::ranges::generate(source_.span(), std::minstd_rand(1)); }

  // Adds `size` bytes of the source, `shift` bytes after the next offset without an alignment gap.
  void add_payload(size_t source_offset, size_t size, size_t shift = 0) {
    const Buffer payload = source_.slice(source_offset, size);
    const size_t gap_size = rule_.get_gap_size(payload, get_total_size(parts_));
    parts_.push_back(Buffer::copy_from(std::string(gap_size + shift, 'h')));
    parts_.push_back(payload);
  }

  // Checks the result of gather_aligned(), and returns how many of its bytes are in the source.
  size_t count_shared_bytes() {
    parts_.push_back(get_block_padding(get_total_size(parts_)));
    const std::vector<Buffer> buffers = gather_aligned(parts_, rule_);
    EXPECT_LE(buffers.size(), IOV_MAX);
    EXPECT_TRUE(copy_for_device(buffers) == copy_for_device(parts_));
    size_t byte_count = 0;
    for (const Buffer& buffer : buffers) {
      const auto address = reinterpret_cast<uintptr_t>(buffer.data());
      EXPECT_EQ(address % rule_.alignment, 0);
      EXPECT_EQ(buffer.size() % rule_.alignment, 0);
      if (address - reinterpret_cast<uintptr_t>(source_.data()) < source_.size())
        byte_count += buffer.size();
    }
    return byte_count;
  }

  ZeroCopyRule rule_ = GetParam();
  Buffer source_ = Buffer::allocate(kMiB);
  std::vector<Buffer> parts_;
};

INSTANTIATE_TEST_SUITE_P(, GatherAlignedTest,
                         testing::Values(kPageZeroCopyRule, kSectorZeroCopyRule),
                         [](const auto& test) { return std::to_string(test.param.alignment); });

TEST_P(GatherAlignedTest, CopiesOnlyTheEndsOfAlignedParts) {
  add_payload(0, rule_.min_part_size);
  add_payload(rule_.alignment, rule_.min_part_size);
  add_payload(1, rule_.min_part_size);
  EXPECT_EQ(count_shared_bytes(), (3 * rule_.min_part_size) - rule_.alignment);
}

TEST_P(GatherAlignedTest, CopiesSmallAndMisalignedParts) {
  add_payload(0, rule_.min_part_size - 1);
  add_payload(7, rule_.min_part_size + 4096, /*shift=*/1);
  EXPECT_EQ(count_shared_bytes(), 0);
}

TEST_P(GatherAlignedTest, CopiesThePartsThatExceedOneSystemCall) {
  for (int count = 0; count < IOV_MAX / 2; ++count) add_payload(1, rule_.min_part_size + 1);
  EXPECT_EQ(count_shared_bytes(), ((IOV_MAX / 2) - 1) * (rule_.min_part_size - rule_.alignment));
}

}  // namespace
}  // namespace ldfs
