// How the ranges of a list become runs and requests.
#include <gtest/gtest.h>

#include <random>

#include "client/data/range_runs.h"

namespace ldfs {
namespace {

constexpr uint32_t kStripeSize = 4 * kKiB;

GroupPartition partition_ranges(const FileLayout& layout, const std::vector<ByteRange>& ranges,
                                uint64_t max_request_bytes = kMaxGroupRequestBytes) {
  return partition_by_group(
      layout, ranges.size(), [&](size_t index) { return ranges[index]; }, max_request_bytes);
}

TEST(ListPartitionTest, RequestsCoverRandomListsExactly) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is reproducible.
  for (int count = 0; count < 500; ++count) {
    const FileLayout layout{random(), kStripeSize, static_cast<uint32_t>(1 + (random() % 5))};
    const uint64_t max_request_bytes = random() % 4 * kStripeSize;
    std::vector<ByteRange> ranges;
    for (uint64_t offset = 0; ranges.size() < 50; offset = ranges.back().end) {
      offset += random() % 2 * (random() % (uint64_t{1} << (random() % 40)));
      ranges.push_back({offset, offset + (random() % (uint64_t{1} << (random() % 15)))});
    }
    const GroupPartition partition = partition_ranges(layout, ranges, max_request_bytes);
    std::vector<uint64_t> byte_counts(ranges.size());
    for (const GroupPartition::Request& request : partition.requests) {
      RangeListBuilder builder;
      for (const auto& [range, index] : partition.get_parts(request)) {
        ASSERT_TRUE(!range.empty() && ranges[index].contains(range) && builder.can_add(range));
        builder.add_range(range);
        byte_counts[index] += range.size();
      }
      const RangeList list = builder.build_list();
      ASSERT_EQ(list.count_bytes(), request.byte_count);
      ASSERT_TRUE(request.byte_count <= max_request_bytes ||
                  get_first_piece(layout, list.get_bounds()) == list.get_bounds());
      list.visit_ranges([&](ByteRange range, uint64_t /*position*/) {
        EXPECT_EQ(get_first_piece(layout, range), range);
        EXPECT_EQ(locate_group(layout, range.begin), request.group);
      });
    }
    for (size_t index = 0; index < ranges.size(); ++index)
      ASSERT_EQ(byte_counts[index], ranges[index].size());
  }
}

TEST(ListPartitionTest, GroupTakesOneRequestForElevenRecords) {
  const FileLayout layout{7, kMiB, 4};
  std::vector<ByteRange> ranges(88);
  for (uint64_t stripe = 0; stripe < ranges.size(); ++stripe)
    ranges[stripe] = {stripe * kMiB, (stripe * kMiB) + 47'008};
  EXPECT_EQ(partition_ranges(layout, ranges).requests.size(), 8);
  EXPECT_EQ(partition_ranges(layout, ranges, 0).requests.size(), ranges.size());
}

TEST(ListPartitionTest, RequestHasAtMostTheLimitOfRanges) {
  std::vector<ByteRange> ranges;
  for (uint64_t index = 0; index <= kMaxListRanges; ++index)
    ranges.push_back({2 * index, (2 * index) + 1});
  for (const uint32_t stripe_size : {kStripeSize, kDefaultStripeSize}) {
    const GroupPartition partition = partition_ranges({7, stripe_size, 1}, ranges);
    ASSERT_EQ(partition.requests.size(), 2);
    EXPECT_EQ(partition.requests[0].part_count, kMaxListRanges);
  }
}

TEST(ListPartitionTest, RunsApplyOverlappingRangesInListOrder) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is reproducible.
  for (int count = 0; count < 500; ++count) {
    std::vector<std::string> contents;
    for (char byte = 'a'; byte <= 'z'; ++byte) contents.emplace_back(random() % 8, byte);
    std::vector<IoRange> ranges;
    std::string expected(200, '.');
    for (const std::string& content : contents) {
      ranges.push_back(make_write_range(content, random() % 190));
      expected.replace(ranges.back().offset, content.size(), content);
    }
    std::string file(200, '.');
    int run_count = 0;
    for (RangeRuns runs(ranges); !runs.empty(); ++run_count) {
      uint64_t end_offset = 0;
      for (const IoRange& range : runs.take_run()) {
        ASSERT_GE(range.offset, std::exchange(end_offset, range.get_range().end));
        std::ranges::copy(range.bytes, &file[range.offset]);
      }
    }
    ASSERT_EQ(file, expected);
    ASSERT_LE(run_count, 8);  // Runs in list order would be about 13.
  }
}

}  // namespace
}  // namespace ldfs
