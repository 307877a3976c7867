#include "common/repeat_filter.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

TEST(RepeatFilterTest, LimitsRepeatsAndDistinctMessagesInEachInterval) {
  RepeatFilter filter;
  for (const TimePoint now : {TimePoint{}, TimePoint{} + RepeatFilter::kInterval}) {
    for (size_t index = 0; index < 2 * RepeatFilter::kMaxRepeatCount; ++index) {
      EXPECT_EQ(filter.should_log("0", now), index < RepeatFilter::kMaxRepeatCount);
    }
    for (size_t index = 1; index < 2 * RepeatFilter::kMaxMessageCount; ++index) {
      EXPECT_EQ(filter.should_log(std::to_string(index), now),
                index < RepeatFilter::kMaxMessageCount);
    }
  }
}

}  // namespace
}  // namespace ldfs
