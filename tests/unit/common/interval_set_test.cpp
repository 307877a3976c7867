#include "common/interval_set.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

constexpr uint32_t kBitCount = 8;

InodeSet make_set(uint32_t bits) {
  InodeSet set;
  for (InodeId value = 0; value < kBitCount; ++value) {
    if ((bits >> value) % 2 != 0) set.insert({value, value + 1});
  }
  return set;
}

TEST(IntervalSetTest, OperationsMatchThoseOnBits) {
  for (uint32_t left = 0; left < 1U << kBitCount; ++left) {
    for (uint32_t right = 0; right < 1U << kBitCount; ++right) {
      InodeSet set = make_set(left);
      ASSERT_EQ(set.subtract(make_set(right)), make_set(left & ~right));
      ASSERT_EQ(set.intersect(make_set(right)), make_set(left & right));
      set.insert_all(make_set(right));
      ASSERT_EQ(set, make_set(left | right));
    }
  }
}

}  // namespace
}  // namespace ldfs
