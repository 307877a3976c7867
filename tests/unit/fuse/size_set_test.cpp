#include "fuse/compatibility/size_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ldfs {
namespace {

TEST(SizeSetTest, FewSizesAreExact) {
  SizeSet sizes;
  EXPECT_EQ(sizes.get_min(), UINT64_MAX);
  for (const uint64_t size : {30, 0, 10}) sizes.add(size, size);
  sizes.raise_to(20);
  for (uint64_t size = 0; size < 40; ++size) {
    EXPECT_EQ(sizes.contains(size), size == 20 || size == 30) << size;
  }
}

TEST(SizeSetTest, LosesNoSizeAndKeepsTheMinimumExact) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    SizeSet sizes;
    std::set<uint64_t> expected;
    for (int step = 0; step < 200; ++step) {
      const uint64_t size = random() % 1000;
      if (expected.empty() || random() % 20 != 0) {
        const uint64_t max = size + (random() % 3);
        sizes.add(size, max);
        for (uint64_t added = size; added <= max; ++added) expected.insert(added);
      } else {
        sizes.raise_to(size);
        if (std::erase_if(expected, [&](uint64_t other) { return other < size; }) > 0) {
          expected.insert(size);
        }
      }
      ASSERT_EQ(sizes.get_min(), *expected.begin());
      for (const uint64_t member : expected) ASSERT_TRUE(sizes.contains(member)) << member;
    }
  }
}

}  // namespace
}  // namespace ldfs
