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

}  // namespace
}  // namespace ldfs
