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

bool is_valid_table(ByteRange bounds, const std::vector<RangeList::TableRow>& rows,
                    size_t extra_size = 0) {
  std::string bytes(reinterpret_cast<const char*>(rows.data()), std::span(rows).size_bytes());
  bytes.append(extra_size, '\0');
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
    uint64_t visited_mask = 0;
    list.visit_positions({limit, 64}, [&](ByteRange range, uint64_t position) {
      const uint64_t first_bit = range.begin - kBaseOffset;
      EXPECT_EQ(position, std::popcount(mask & ~(UINT64_MAX << first_bit)));
      visited_mask |= (UINT64_MAX >> (64 - range.size())) << first_bit;
    });
    ASSERT_EQ(visited_mask & ~mask, 0);
    ASSERT_EQ(std::popcount(visited_mask), subtract_saturating(list.count_bytes(), limit));
    ASSERT_EQ(list.overlaps(make_list(other_mask)), (mask & other_mask) != 0);
  }
}

TEST(RangeListTest, RejectsMalformedTables) {
  EXPECT_TRUE(is_valid_table({10, 20}, {{10, 2}, {13, 9}}));
  EXPECT_FALSE(is_valid_table({10, 20}, {{10, 2}, {13, 9}}, 4));
  const std::vector<std::vector<RangeList::TableRow>> tables{
      {{10, 10}},          {{10, 3}, {13, 10}},
      {{10, 4}, {13, 11}}, {{10, 0}, {13, 7}},
      {{11, 1}, {13, 8}},  {{10, 2}, {13, 8}},
      {{10, 2}, {13, 10}}, {{10, UINT32_MAX}, {13, 6}},
      {{10, 2}, {21, 1}},  {{10, 2}, {UINT64_MAX, 23}}};
  for (size_t index = 0; index < tables.size(); ++index)
    EXPECT_FALSE(is_valid_table({10, 20}, tables[index])) << index;
  EXPECT_TRUE(is_valid_table({0, kBaseOffset + 1},
                             {{0, kMaxStripeSize - 1}, {kBaseOffset, kMaxStripeSize}}));
  EXPECT_FALSE(is_valid_table({0, kBaseOffset + 1},
                              {{0, kMaxStripeSize}, {kBaseOffset, kMaxStripeSize + 1}}));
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
