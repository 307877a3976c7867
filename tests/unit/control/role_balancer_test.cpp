#include "control/role_balancer.h"

#include <gtest/gtest.h>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

// The planner would add the two in turn without end, and a drain would never finish.
TEST(RoleBalancerTest, SubstitutionEndsIfANewTargetSharesTheDomainOfTheSubstitute) {
  ClusterView view = make_view(4);
  view[3].failure_domain = view[2].failure_domain;
  std::vector<GroupEntry> groups{make_group({0, 2})};
  groups[0].holders = {1};
  groups[0].is_backfill_deferred = true;
  std::vector<std::vector<ServerId>> targets{{0, 1}};
  const ControlOptions options;
  LoadMeter meter;
  meter.add_reports(view);
  CapacityEstimator estimator(options);
  RoleBalancer balancer(options, meter, estimator, view);
  balancer.adopt_placement({groups, targets}, TimePoint{});
  ASSERT_TRUE(balancer.get_assignment({groups, targets}, 0).is_substitute(2));

  targets[0] = {3, 1};
  EXPECT_FALSE(balancer.get_assignment({groups, targets}, 0).is_substitute(2));
}

}  // namespace
}  // namespace ldfs
