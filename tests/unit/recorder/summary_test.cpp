#include "recorder/summary.h"

#include <gtest/gtest.h>

namespace ldfs::check {
namespace {

TEST(SummaryTest, MaxWriteDurationCoversEveryWriteThatReturned) {
  History history{.operations = {
                      {.range = {0, 10}, .start = 1s, .end = 2s, .error = 0},
                      {.range = {0, 10}, .start = 2s, .end = 7s, .error = ETIMEDOUT},
                      {.range = {0, 10}, .start = 2s, .end = 90s, .error = kNoResult},
                      {.kind = OperationKind::kRead, .start = 2s, .end = 60s, .error = ETIMEDOUT},
                  }};
  EXPECT_EQ(summarize_history(history).max_write_duration, 5s);
  EXPECT_EQ(summarize_history(history).acknowledged_write_count, 1);

  history.operations.push_back({.range = {0, 10}, .end = kNever, .error = ESTALE, .elapsed = 8s});
  EXPECT_EQ(summarize_history(history).max_write_duration, 8s);
}

}  // namespace
}  // namespace ldfs::check
