#include "common/range_list.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace ldfs {
namespace {

constexpr uint64_t kBaseOffset = uint64_t{1} << 40U;

// Has a byte for each bit of `mask`.
RangeList make_list(uint64_t mask) {
  RangeListBuilder builder;
  for (; mask != 0; mask &= mask - 1) {
    const uint64_t offset = kBaseOffset + std::countr_zero(mask);
    builder.add_range({offset, offset + 1});
  }
  return builder.build_list();
}

bool is_valid_table(ByteRange bounds, const std::vector<uint32_t>& values) {
  const std::string_view bytes(reinterpret_cast<const char*>(values.data()), 4 * values.size());
  return RangeList(bounds, {make_payload(Buffer::copy_from(bytes))}).has_valid_table();
}

TEST(RangeListTest, AgreesWithBitMasks) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is reproducible.
  const auto draw_mask = [&] {
    uint64_t mask = random();
    for (uint64_t count = random() % 6; count > 0; --count) mask &= random();
    return mask | (uint64_t{1} << (random() % 64));
  };
  for (int count = 0; count < 10'000; ++count) {
    const uint64_t mask = draw_mask();
    const uint64_t other_mask = draw_mask();
    const uint64_t limit = random() % 64;
    const RangeList list = make_list(mask);
    ASSERT_TRUE(list.has_valid_table());
    ASSERT_EQ(list.size(), std::popcount(mask & ~(mask << 1U)));
    ASSERT_EQ(list.count_bytes(), std::popcount(mask));
    ASSERT_EQ(list.count_bytes_below(kBaseOffset + limit),
              std::popcount(mask & ~(UINT64_MAX << limit)));
    ASSERT_EQ(list.overlaps(make_list(other_mask)), (mask & other_mask) != 0);
  }
}

TEST(RangeListTest, RejectsMalformedTables) {
  EXPECT_TRUE(is_valid_table({10, 20}, {0, 2, 3, 10}));
  for (const std::vector<uint32_t>& values :
       std::vector<std::vector<uint32_t>>{{0, 10},
                                          {0, 2, 3, 10, 0},
                                          {0, 3, 3, 10},
                                          {0, 4, 3, 10},
                                          {0, 0, 3, 10},
                                          {1, 2, 3, 10},
                                          {0, 2, 3, 9},
                                          {0, 2, 3, 11},
                                          {0, UINT32_MAX, 3, 10},
                                          {0, 2, 11, 10}}) {
    EXPECT_FALSE(is_valid_table({10, 20}, values)) << testing::PrintToString(values);
  }
  EXPECT_FALSE(is_valid_table({0, kMaxStripeSize + 1}, {0, 2, 3, kMaxStripeSize + 1}));
}

TEST(RangeListTest, FullBuilderOnlyExtendsItsLastRange) {
  RangeListBuilder builder;
  for (uint64_t index = 0; index < kMaxListRanges; ++index)
    builder.add_range({(2 * index) + 1, (2 * index) + 2});
  EXPECT_TRUE(builder.build_list().has_valid_table());
  EXPECT_TRUE(builder.can_add({2 * kMaxListRanges, kMiB}));
  EXPECT_FALSE(builder.can_add({(2 * kMaxListRanges) + 1, kMiB}));
}

}  // namespace
}  // namespace ldfs
