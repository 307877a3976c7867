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

// Server 2 stores 300 bytes for server 1, and lacks 200 of its own group.
TEST(BorrowedSpaceTest, BytesThatOthersStoreForAServerOffsetThoseThatItStores) {
  ClusterView view = make_view(4);
  std::vector<GroupEntry> groups{make_group({0, 2}), make_group({0, 3})};
  groups[1].id = 1;
  groups[0].holders = {1};
  groups[1].holders = {2};
  const std::vector<std::vector<ServerId>> targets{{0, 1}, {0, 2}};
  const auto make_report = [&](GroupId group, uint64_t live_bytes) {
    return GroupReport{.group = group, .epoch = groups[group].epoch, .live_bytes = live_bytes};
  };
  view[0].heartbeat.groups = {make_report(0, 500), make_report(1, 500)};
  view[2].heartbeat.groups = {make_report(0, 300), make_report(1, 300)};
  const auto compute_space = [&](uint64_t available_bytes) {
    view[2].heartbeat.available_bytes = available_bytes;
    return compute_borrowed_space({groups, targets}, view)[2];
  };
  EXPECT_NEAR(compute_space(600).limit_fraction, 0.5, 0.01);
  EXPECT_EQ(compute_space(150).urgent_bytes, 0);
  EXPECT_EQ(compute_space(110).urgent_bytes, 40);
}

}  // namespace
}  // namespace ldfs
