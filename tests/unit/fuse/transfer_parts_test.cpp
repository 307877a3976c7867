#include "fuse/transfer_parts.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

namespace ldfs {
namespace {

constexpr FileLayout kLayout{.inode = 7, .stripe_size = 100, .group_count = 16};

TEST(TransferPartsTest, OneLoopGetsTheRangesUncut) {
  std::string memory(500, 'x');
  const std::vector<IoRange> ranges = {{250, std::span(memory).first(300), 11},
                                       {10, std::span(memory).last(20), 12}};
  const TransferParts parts = divide_transfer(kLayout, ranges, [](GroupId) { return 3; });
  ASSERT_EQ(parts.size(), 1U);
  EXPECT_EQ(parts[0].loop_index, 3U);
  ASSERT_EQ(parts[0].ranges.size(), 2U);
  for (size_t index = 0; index < ranges.size(); ++index) {
    EXPECT_EQ(parts[0].ranges[index].get_range(), ranges[index].get_range());
    EXPECT_EQ(parts[0].ranges[index].checksum, ranges[index].checksum);
  }
  std::vector<GroupId> groups;
  std::vector<GroupId> expected_groups;
  for (const GroupVersion& fence : parts[0].fences) groups.push_back(fence.group);
  for (const uint64_t offset : {200, 300, 400, 500, 0})
    expected_groups.push_back(locate_group(kLayout, offset));
  EXPECT_EQ(groups, expected_groups);
}

TEST(TransferPartsTest, CutRangeLosesItsChecksumAndKeepsItsOrder) {
  std::string memory(30, 'x');
  const IoRange range{90, memory, 11};
  const TransferParts parts =
      divide_transfer(kLayout, {&range, 1}, [](GroupId group) { return group; });
  ASSERT_EQ(parts.size(), 2U);
  EXPECT_EQ(parts[0].ranges.at(0).get_range(), (ByteRange{90, 100}));
  EXPECT_EQ(parts[1].ranges.at(0).get_range(), (ByteRange{100, 120}));
  EXPECT_EQ(parts[1].ranges.at(0).bytes.data(), &memory[10]);
  EXPECT_FALSE(parts[0].ranges.at(0).checksum || parts[1].ranges.at(0).checksum);
}

TEST(TransferPartsTest, PartsOfAnOverlappingListGiveItsResultInAnyOrder) {
  const auto get_loop_index = [](GroupId group) -> size_t { return group % 3; };
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::string> memory(12);
    std::vector<IoRange> ranges;
    std::string expected(2000, '\0');
    for (std::string& bytes : memory) {
      bytes.resize(1 + (random() % 450));
      std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
      ranges.push_back({random() % 1500, bytes});
      expected.replace(ranges.back().offset, bytes.size(), bytes);
    }
    TransferParts parts = divide_transfer(kLayout, ranges, get_loop_index);
    std::ranges::shuffle(parts, random);
    std::string file(expected.size(), '\0');
    for (const TransferPart& part : parts) {
      for (const IoRange& range : part.ranges) {
        std::ranges::copy(range.bytes, &file[range.offset]);
        for (uint64_t offset = range.offset; offset < range.get_range().end; ++offset) {
          const GroupId group = locate_group(kLayout, offset);
          ASSERT_EQ(get_loop_index(group), part.loop_index) << seed;
          ASSERT_NE(std::ranges::count(part.fences, group, &GroupVersion::group), 0) << seed;
        }
      }
    }
    ASSERT_EQ(file, expected) << seed;
  }
}

}  // namespace
}  // namespace ldfs
