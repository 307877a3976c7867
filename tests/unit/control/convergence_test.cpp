// The meter, the estimator and the balancer together, in the queueing model.

#include <gtest/gtest.h>

#include "unit/control/queueing_model.h"

namespace ldfs {
namespace {

constexpr double kSpeed = 4000;

TEST(ConvergenceTest, NewLeaderKeepsTheRoles) {
  std::vector<double> speeds(32, kSpeed);
  speeds[3] /= 4;
  QueueingModel model({.speeds = speeds, .writer_count = 2000});
  model.run_load(5s);
  model.change_leader();
  EXPECT_GE(model.run_load(500ms), 0.95);
  EXPECT_LE(model.count_memberships(3), 10);
}

}  // namespace
}  // namespace ldfs
