#include "common/buffer.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "common/types.h"

namespace ldfs {
namespace {

void check_random_allocations(uint32_t seed) {
  std::mt19937 random(seed);
  std::array<Buffer, 16> buffers;
  for (int step = 0; step < 2000; ++step) {
    const size_t index = random() % buffers.size();
    const auto marker = static_cast<char>(seed * buffers.size() + index);
    ASSERT_EQ(buffers[index].view().find_first_not_of(marker), std::string_view::npos);
    buffers[index] = Buffer::allocate_aligned(random() % 64 * kKiB + random() % 2);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffers[index].data()) % kBlockSize, 0);
    std::ranges::fill(buffers[index].span(), marker);
  }
}

TEST(BufferTest, ConcurrentAllocationsAreAlignedAndDisjoint) {
  const std::jthread other(check_random_allocations, 1);
  check_random_allocations(2);
}

}  // namespace
}  // namespace ldfs
