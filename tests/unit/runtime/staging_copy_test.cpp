#include "runtime/staging_copy.h"

#include <gtest/gtest.h>

#include <climits>
#include <random>

namespace ldfs {
namespace {

class GatherSectorsTest : public testing::Test {
 protected:
  GatherSectorsTest() { std::ranges::generate(source_.span(), std::minstd_rand(1)); }

  // Adds `size` bytes of the source, `shift` bytes after the next offset without an alignment gap.
  void add_payload(size_t source_offset, size_t size, size_t shift = 0) {
    const Buffer payload = source_.slice(source_offset, size);
    const size_t gap_size = get_alignment_gap(payload, get_total_size(parts_));
    parts_.push_back(Buffer::copy_from(std::string(gap_size + shift, 'h')));
    parts_.push_back(payload);
  }

  // Checks the result of gather_sectors(), and returns how many of its bytes are in the source.
  size_t count_shared_bytes() {
    parts_.push_back(get_block_padding(get_total_size(parts_)));
    const std::vector<Buffer> buffers = gather_sectors(parts_);
    EXPECT_LE(buffers.size(), IOV_MAX);
    EXPECT_TRUE(copy_for_device(buffers) == copy_for_device(parts_));
    size_t byte_count = 0;
    for (const Buffer& buffer : buffers) {
      const auto address = reinterpret_cast<uintptr_t>(buffer.data());
      EXPECT_EQ(address % kSectorSize, 0);
      EXPECT_EQ(buffer.size() % kSectorSize, 0);
      if (address - reinterpret_cast<uintptr_t>(source_.data()) < source_.size())
        byte_count += buffer.size();
    }
    return byte_count;
  }

  Buffer source_ = Buffer::allocate(kMiB);
  std::vector<Buffer> parts_;
};

TEST_F(GatherSectorsTest, CopiesOnlyPartialSectorsOfAlignedParts) {
  add_payload(0, kMinZeroCopySize);
  add_payload(512, kMinZeroCopySize);
  add_payload(1, kMinZeroCopySize);
  EXPECT_EQ(count_shared_bytes(), (3 * kMinZeroCopySize) - kSectorSize);
}

TEST_F(GatherSectorsTest, CopiesSmallAndMisalignedParts) {
  add_payload(0, kMinZeroCopySize - 1);
  add_payload(7, 47'008, /*shift=*/1);
  EXPECT_EQ(count_shared_bytes(), 0);
}

TEST_F(GatherSectorsTest, CopiesThePartsThatExceedOneSystemCall) {
  for (int count = 0; count < IOV_MAX / 2; ++count) add_payload(1, kMinZeroCopySize + 1);
  EXPECT_EQ(count_shared_bytes(), ((IOV_MAX / 2) - 1) * (kMinZeroCopySize - kSectorSize));
}

}  // namespace
}  // namespace ldfs
