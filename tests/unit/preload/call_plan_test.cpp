#include "preload/call_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "protocol/layout.h"

namespace ldfs::preload {
namespace {

using Ranges = std::vector<ListRange>;

// Returns the parts of each transfer.
std::vector<Ranges> plan_call(const Ranges& ranges, const QueueLayout& layout) {
  std::vector<uint64_t> scratch(kScratchSize / sizeof(uint64_t), UINT64_MAX);
  auto& plan = *reinterpret_cast<GroupPlan*>(scratch.data());
  std::vector<Ranges> transfers;
  for (CallCursor cursor(ranges, MemoryCursor({})); !cursor.is_at_end();) {
    for (plan.plan_transfers(cursor, layout); plan.get_transfer(); plan.remove_transfer()) {
      Ranges& parts = transfers.emplace_back();
      for (const Segment* segment = plan.get_transfer(); segment; segment = segment->get_next()) {
        CallCursor position = segment->start;
        for (uint32_t count = 0; count < segment->range_count; ++count)
          position.skip_bytes(parts.emplace_back(position.get_part(layout.stripe_size)).length);
      }
    }
  }
  return transfers;
}

Ranges make_records(size_t count, uint64_t length, uint64_t stride) {
  Ranges ranges;
  for (size_t index = 0; index < count; ++index) ranges.push_back({index * stride, length});
  return ranges;
}

// Checks that each transfer is ascending and in one group, and that all cover `ranges` exactly.
void check_plan(const Ranges& ranges, const QueueLayout& layout,
                std::span<const Ranges> transfers) {
  const FileLayout file_layout{layout.inode, layout.stripe_size, layout.group_count};
  std::map<uint64_t, uint64_t> lengths;
  for (const Ranges& parts : transfers) {
    ASSERT_TRUE(is_ascending(parts));
    for (const auto& [offset, length] : parts) {
      ASSERT_EQ(locate_group(file_layout, offset), locate_group(file_layout, parts[0].offset));
      ASSERT_EQ(offset / layout.stripe_size, (offset + length - 1) / layout.stripe_size);
      ASSERT_TRUE(lengths.emplace(offset, length).second);
    }
  }
  for (auto [offset, length] : ranges) {
    for (const uint64_t end = offset + length; offset != end;) {
      const auto part = lengths.extract(offset);
      ASSERT_TRUE(part) << offset;
      offset += part.mapped();
    }
  }
  EXPECT_TRUE(lengths.empty());
}

TEST(GroupPlanTest, RecordsOfAGroupShareTransfersOverTheWholeCall) {
  const QueueLayout layout{5, kDefaultStripeSize, 1024};
  const Ranges ranges = make_records(6500, 47'008, uint64_t{47'008} * 65'536);
  const std::vector<Ranges> transfers = plan_call(ranges, layout);
  check_plan(ranges, layout, transfers);
  EXPECT_LT(transfers.size(), 1100U);
}

TEST(GroupPlanTest, ContiguousRangeKeepsItsOrder) {
  const std::vector<Ranges> transfers = plan_call({{0, 100 * kMiB}}, {5, kDefaultStripeSize, 4});
  ASSERT_EQ(transfers.size(), 100U);
  for (size_t index = 0; index < transfers.size(); ++index)
    EXPECT_EQ(transfers[index].front().offset, index * kMiB);
}

TEST(GroupPlanTest, CoversCallsBeyondItsLimits) {
  for (const QueueLayout layout : {QueueLayout{5, 4096, 10'000}, {6, 4 * kMiB, 3}}) {
    for (const Ranges& ranges : {make_records(70'000, 3, 5), make_records(40'000, 4700, 9000),
                                 Ranges{{1, 0}, {7, 150 * kMiB}, {3, 0}}}) {
      check_plan(ranges, layout, plan_call(ranges, layout));
    }
  }
}

TEST(QueueSegmentTest, RangeBeyondTheSlotEndsAtAStripeBoundary) {
  const Ranges ranges{{5, 3 * kSlotSize}};
  CallCursor cursor(ranges, MemoryCursor({}));
  EXPECT_EQ(take_queue_segment(cursor, kDefaultStripeSize).byte_count, kSlotSize - 5);
  EXPECT_EQ(cursor.get_part(kDefaultStripeSize).offset, kSlotSize);
}

TEST(QueueSegmentTest, RangeOfTheSlotsSizeFitsWithTheSmallestStripes) {
  const Ranges ranges{{5, kSlotSize}};
  CallCursor cursor(ranges, MemoryCursor({}));
  EXPECT_EQ(take_queue_segment(cursor, kMinStripeSize).byte_count, kSlotSize);
}

}  // namespace
}  // namespace ldfs::preload
