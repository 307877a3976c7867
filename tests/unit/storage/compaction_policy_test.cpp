#include "storage/compaction/compaction_policy.h"

#include "unit/storage/store_fixture.h"

namespace ldfs::storage {
namespace {

using CompactionPolicyTest = StoreFixture;

TEST_F(CompactionPolicyTest, PaddingAloneDoesNotSelectADataSegment) {
  const SpaceLimits limits = derive_space_limits(options, 16 * kMiB);
  DiskHealth health(process.get_clock(), [] {});
  SegmentFiles files(process.get_clock(), disk, health, options, limits.segment_bytes);
  SegmentTable segments(process.get_clock(), files, limits, 16 * kMiB, [] {});
  const SegmentId id = segments.allocate_segment(SegmentKind::kData);
  segments.advance_segment(id, limits.segment_bytes);
  segments.add_live_bytes(id, limits.segment_bytes - 4502);
  EXPECT_TRUE(
      select_victims(segments, limits.segment_bytes, CompactionLevel::kCritical, true).empty());
  segments.remove_live_bytes(id, 1);
  EXPECT_EQ(select_victims(segments, limits.segment_bytes, CompactionLevel::kCritical, true),
            SegmentSet{id});
}

}  // namespace
}  // namespace ldfs::storage
