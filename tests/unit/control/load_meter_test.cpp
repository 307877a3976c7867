#include "control/load_meter.h"

#include <gtest/gtest.h>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

TEST(LoadMeterTest, RateDoesNotDependOnWhenTheManagerReadsTheReplies) {
  ClusterView view = make_view(2);
  LoadMeter meter;
  for (int round = 0; round < 2; ++round) {
    view[0].heartbeat_time += 1ms;
    view[0].heartbeat.report_time += 100ms;
    view[0].heartbeat.submitted_bytes += kMiB;
    meter.add_reports(view);
  }
  EXPECT_DOUBLE_EQ(meter.get_samples()[0].rate, 10.0 * kMiB);
}

TEST(LoadMeterTest, BacklogOfARestoreIsNoBacklogOfWrites) {
  ClusterView view = make_view(2);
  LoadMeter meter;
  const auto measure_waiting_bytes = [&](uint64_t read_bytes) {
    for (int round = 0; round < 2; ++round) {
      view[0].heartbeat.report_time += 100ms;
      view[0].heartbeat.submitted_bytes += kKiB;
      view[0].heartbeat.read_bytes += read_bytes;
      view[0].heartbeat.backlog_byte_microseconds += kMiB * 100'000;
      meter.add_reports(view);
    }
    return meter.get_samples()[0].waiting_bytes;
  };
  EXPECT_DOUBLE_EQ(measure_waiting_bytes(0), (1 + kForwardingCost) * kMiB);
  EXPECT_EQ(measure_waiting_bytes(kMiB), 0);
}

}  // namespace
}  // namespace ldfs
