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

// The recorded `elapsed` of a call of 2 ms is 100 ms if the call spans a tick.
TEST(SummaryTest, WriteThatSpansAClockTickOvertakesAnOlderOne) {
  History history{.stripe_sizes = {{0, 4096}}};
  history.operations = {
      {.range = {0, 10}, .tag = 1, .start = 1000ms, .end = 1060ms, .error = ESTALE},
      {.range = {0, 10}, .tag = 2, .start = 1040ms, .end = 1042ms, .error = 0, .elapsed = 100ms}};
  EXPECT_EQ(summarize_history(history).overtaken_write_count, 1);

  history.operations.back().start = 700ms;
  history.operations.back().elapsed = 300ms;
  EXPECT_EQ(summarize_history(history).overtaken_write_count, 0);
}

}  // namespace
}  // namespace ldfs::check
