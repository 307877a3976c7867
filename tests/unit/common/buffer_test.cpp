#include "common/buffer.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "common/buffer_pool.h"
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

TEST(ThreadBlockCacheTest, BlocksStayDistinctAndOutliveTheirThread) {
  std::vector<Buffer> buffers(200);
  for (uint32_t seed = 0; seed < 4; ++seed) {
    std::thread([&] {
      const ThreadBlockCache cache;
      std::mt19937 random(seed);
      for (size_t count = 0; count < 300; ++count) {
        const size_t index = random() % buffers.size();
        buffers[index] = Buffer::allocate(random() % (80 * kKiB));
        std::ranges::fill(buffers[index].span(), static_cast<char>(index));
      }
    }).join();
    for (size_t index = 0; index < buffers.size(); ++index) {
      EXPECT_EQ(buffers[index].view().find_first_not_of(static_cast<char>(index)),
                std::string_view::npos);
    }
  }
}

static_assert(!std::is_constructible_v<Buffer, BufferView>);

TEST(BufferViewTest, BorrowsWithoutCopying) {
  const std::string_view bytes = "abcdef";
  BufferView view = BufferView::borrow(bytes);
  view.remove_prefix(2);
  EXPECT_EQ(&view.view().front(), &bytes[2]);
  EXPECT_EQ(view.size(), 4U);
}

TEST(BufferViewTest, KeepsTheStorageOfABuffer) {
  BufferView view(Buffer::copy_from("abcdef"));
  const Buffer other = Buffer::copy_from("uvwxyz");
  view.remove_prefix(2);
  EXPECT_EQ(view.view(), "cdef");
  view.remove_prefix(4);
  EXPECT_TRUE(view.empty());
}

TEST(BufferTest, ConcurrentAllocationsAreAlignedAndDisjoint) {
  const std::jthread other(check_random_allocations, 1);
  check_random_allocations(2);
}

}  // namespace
}  // namespace ldfs
