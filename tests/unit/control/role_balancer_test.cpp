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

// Server 0 has slowed down, and is the only complete member of all its groups. Their other targets
// lack 100 bytes for each unit of their ids.
class FixedGroupTest : public testing::Test {
 protected:
  static constexpr ServerId kSubstitute = 5;

  FixedGroupTest() {
    for (ServerId target = 1; target < kSubstitute; ++target) {
      GroupEntry& group = groups_.emplace_back(make_group({0, kSubstitute}));
      group.id = targets_.size();
      group.holders = {target};
      group.is_backfill_deferred = true;
      targets_.push_back({0, target});
      assignments_.push_back({.substitution = {{target, kSubstitute}}, .defers_backfill = true});
      const auto add_report = [&](ServerId server, uint64_t live_bytes) {
        view_[server].heartbeat.groups.push_back({.group = group.id,
                                                  .epoch = group.epoch,
                                                  .is_complete = server == 0,
                                                  .live_bytes = live_bytes});
      };
      add_report(0, 1000);
      add_report(target, 1000 - (100 * target));
      add_report(kSubstitute, 100 * uint64_t{target});
    }
    estimates_[0] = {10, 10, /*backlog_factor=*/0.6, /*was_saturated=*/true, /*is_saturated=*/true};
  }

  // Returns the targets that start to catch up.
  std::vector<ServerId> run_mover(uint64_t max_bytes) {
    RoleMover mover({groups_, targets_}, view_, estimates_, assignments_);
    mover.move_roles(/*cluster_rate=*/1000);
    EXPECT_LE(mover.start_catching_up(max_bytes), max_bytes);
    std::vector<ServerId> servers;
    for (const GroupEntry& group : groups_) {
      const RoleAssignment& assignment = assignments_[group.id];
      EXPECT_EQ(assignment.defers_backfill, assignment.substitution.has_value());
      if (!assignment.defers_backfill) servers.push_back(targets_[group.id][1]);
    }
    return servers;
  }

  ClusterView view_ = make_view(6);
  std::vector<GroupEntry> groups_;
  std::vector<std::vector<ServerId>> targets_;
  std::vector<RoleAssignment> assignments_;
  std::vector<CapacityEstimate> estimates_{6, {.proven_rate = 100, .optimistic_rate = 100}};
};

TEST_F(FixedGroupTest, SmallestGapsAreCopiedWithinTheLimit) {
  EXPECT_EQ(run_mover(350), (std::vector<ServerId>{1, 2}));
}

TEST_F(FixedGroupTest, TargetThatIsSlowTooCopiesNothing) {
  estimates_[1].is_saturated = true;
  estimates_[2].optimistic_rate = 1;
  EXPECT_EQ(run_mover(10'000), (std::vector<ServerId>{3, 4}));
}

TEST_F(FixedGroupTest, ShortBacklogStartsNoCopying) {
  estimates_[0].backlog_factor = 0.9;
  EXPECT_TRUE(run_mover(10'000).empty());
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
  EXPECT_NEAR(compute_space(800).limit_fraction, 0.5, 0.01);
  EXPECT_EQ(compute_space(150).urgent_bytes, 0);
  EXPECT_EQ(compute_space(110).urgent_bytes, 40);
}

}  // namespace
}  // namespace ldfs
