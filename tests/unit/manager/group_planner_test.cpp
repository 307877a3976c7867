#include "manager/group_planner.h"

#include <gtest/gtest.h>

#include "manager/epoch_rules.h"
#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

using Servers = std::vector<ServerId>;

// One group on servers 0 and 1, both complete, in a cluster of four.
struct GroupPlannerTest : testing::Test {
  GroupPlannerTest() { complete_backfill(); }

  PlanningContext get_context() const {
    return {view, group, target, replicas, grace_period_start, {}, accepts_data_loss};
  }

  // Returns the planned members, which are none for a read-only epoch.
  std::optional<Servers> plan_members() const {
    const std::optional<EpochPlan> plan = plan_epoch(get_context(), loads);
    return plan ? std::optional(list_servers(plan->members)) : std::nullopt;
  }

  EpochPlan get_plan() const { return plan_epoch(get_context(), loads).value_or(EpochPlan{}); }
  GroupEntry get_updated_entry() const { return plan_entry_update(get_context()).value_or(group); }

  // Starts the planned writable epoch. Only members that were complete members stay complete.
  Servers start_planned_epoch() {
    const std::vector<Member> members = get_plan().members;
    std::vector<Member> complete;
    std::vector<Member> incomplete;
    for (const Member& member : members) {
      const bool is_complete =
          contains_server(group.members, member.server) && view[member.server].is_complete(group);
      (is_complete ? complete : incomplete).push_back(member);
    }
    const bool is_deferred = should_defer_backfill(get_context(), complete, incomplete);
    group = make_writable_successor(group, members, 1);
    group.is_backfill_deferred = is_deferred;
    for (const Member& member : complete) set_report(view[member.server], group, true);
    for (const Member& member : incomplete) set_report(view[member.server], group, false);
    return list_servers(members);
  }

  void complete_backfill() {
    for (const Member& member : group.members) set_report(view[member.server], group, true);
  }

  void stop_servers(const Servers& servers) {
    for (const ServerId server : servers) view[server].liveness = ServerState::kDown;
  }

  ClusterView view = make_view(4);
  GroupEntry group = make_group({0, 1});
  Servers target{0, 1};
  uint32_t replicas = 2;
  std::vector<ServerLoad> loads{4};
  TimePoint grace_period_start{-1s};
  bool accepts_data_loss = false;
};

TEST_F(GroupPlannerTest, HealthyGroupStays) {
  EXPECT_EQ(plan_members(), std::nullopt);
  EXPECT_EQ(plan_entry_update(get_context()), std::nullopt);
}

TEST_F(GroupPlannerTest, SealedGroupGetsANewEpochWithTheSameMembers) {
  set_report(view[1], group, true).is_sealed = true;
  EXPECT_EQ(plan_members(), (Servers{0, 1}));
}

TEST_F(GroupPlannerTest, SealedGroupIsReadOnlyWhileWritableEpochsFail) {
  PlanningContext context = get_context();
  context.is_backing_off = true;
  EXPECT_FALSE(plan_epoch(context, loads));
  set_report(view[1], group, true).is_sealed = true;
  const std::optional<EpochPlan> plan = plan_epoch(context, loads);
  EXPECT_TRUE(plan && plan->members.empty());
}

TEST_F(GroupPlannerTest, SpareIsTheLeastLoadedServerWithSpace) {
  stop_servers({0});
  loads[2].member_count = 1;
  EXPECT_EQ(plan_members(), (Servers{1, 3}));
  view[3].heartbeat.available_bytes = kKiB;
  EXPECT_EQ(plan_members(), (Servers{1, 2}));
}

// N248
TEST_F(GroupPlannerTest, GroupWithTwoNearlyFullTargetsGetsASpare) {
  view = make_view(5);
  loads.resize(view.size());
  complete_backfill();
  stop_servers({0});
  target = {2, 3};
  ASSERT_EQ(start_planned_epoch(), (Servers{1, 2, 3}));
  const auto block_targets = [&] {
    for (const ServerId server : target)
      set_report(view[server], group, false).is_backfill_out_of_space = true;
  };
  block_targets();
  ASSERT_EQ(start_planned_epoch(), (Servers{1, 2, 4}));
  block_targets();
  EXPECT_EQ(plan_members(), std::nullopt);
  set_report(view[4], group, true);
  EXPECT_EQ(plan_members(), std::nullopt);
}

// N873
TEST_F(GroupPlannerTest, SpareForAFullTargetCopiesNothingFromItsFirstEpochOn) {
  view[1].heartbeat.is_full = view[1].keeps_copies_while_full = true;
  ASSERT_EQ(start_planned_epoch(), (Servers{0, 2}));
  EXPECT_TRUE(group.is_backfill_deferred);
}

// N873
TEST_F(GroupPlannerTest, FullTargetReturnsWhileExtraCopiesAreReclaimed) {
  view[1].heartbeat.is_full = view[1].keeps_copies_while_full = true;
  ASSERT_EQ(start_planned_epoch(), (Servers{0, 2}));
  set_report(view[1], group, false);
  ASSERT_EQ(plan_members(), std::nullopt);
  PlanningContext context = get_context();
  context.reclaims_extra_copies = true;
  const EpochPlan plan = plan_epoch(context, loads).value_or(EpochPlan{});
  EXPECT_EQ(list_servers(plan.members), target);
  EXPECT_FALSE(plan.defers_backfill);
}

// N873. Server 1 has missed only overwrites, so its return would free the copy on server 2.
TEST_F(GroupPlannerTest, KnownFailureFullSpareKeepsItsCopyForAFullTarget) {
  view[1].heartbeat.is_full = view[1].keeps_copies_while_full = true;
  ASSERT_EQ(start_planned_epoch(), (Servers{0, 2}));
  set_report(view[1], group, false).live_bytes = kMiB;
  set_report(view[2], group, false).live_bytes = kMiB / 2;
  for (ServerView& server : view) server.heartbeat.is_full = server.keeps_copies_while_full = true;
  EXPECT_EQ(plan_members(), std::nullopt);
}

// N292. Server 2 has ample space, but still reports the failure of an earlier backfill.
TEST_F(GroupPlannerTest, KnownFailureHolderWhoseBackfillOnceFailedIsNoSpare) {
  stop_servers({0});
  target = {1, 3};
  ASSERT_EQ(start_planned_epoch(), (Servers{1, 3}));
  group.holders.push_back(2);
  for (const ServerId server : {2, 3})
    set_report(view[server], group, false).is_backfill_out_of_space = true;
  EXPECT_EQ(plan_members(), std::nullopt);
}

// N291. A correct planner stops planning epochs, since no three servers reach each other.
TEST_F(GroupPlannerTest, KnownFailureMembersAlternateWithThreeBrokenLinks) {
  replicas = 3;
  target = {0, 1, 2};
  group = make_group({0, 1, 2});
  complete_backfill();
  view[0].unreachable_partners = {2};
  view[1].unreachable_partners = {0};
  view[3].unreachable_partners = {1};
  for (int cycle = 0; cycle < 5; ++cycle) {
    ASSERT_EQ(start_planned_epoch(), (Servers{2, 0, 3}));
    ASSERT_EQ(start_planned_epoch(), (Servers{2, 0, 1}));
  }
}

// One member is relieved, and the other is the suspected end of their link.
TEST_F(GroupPlannerTest, TailIsNotCopiedOverABrokenLink) {
  for (const ServerId relieved : {0, 1}) {
    view[relieved].unreachable_partners.clear();
    view[1 - relieved].unreachable_partners = {relieved};
    PlanningContext context = get_context();
    context.assignment = {.primary = 1 - relieved, .substitution = {{relieved, 2}}};
    const EpochPlan plan = plan_epoch(context, loads).value_or(EpochPlan{});
    ASSERT_EQ(plan.members.size(), 2);
    EXPECT_EQ(plan.servers_to_seal, std::vector{plan.members.front()});
  }
}

TEST_F(GroupPlannerTest, SpareNeedsAnotherFailureDomainAndTheDeletedInodes) {
  stop_servers({0});
  view[2].failure_domain = view[1].failure_domain;
  EXPECT_EQ(plan_members(), (Servers{1, 3}));
  view[3].boot_id_with_deletions.reset();
  EXPECT_EQ(plan_members(), Servers{});
}

TEST_F(GroupPlannerTest, ReturningServerReplacesTheSpareAndTakesItsRoleBack) {
  stop_servers({0});
  EXPECT_EQ(start_planned_epoch(), (Servers{1, 2}));
  EXPECT_TRUE(get_updated_entry().is_backfill_deferred);

  restart_server(view[0]);
  EXPECT_EQ(start_planned_epoch(), (Servers{1, 0}));
  EXPECT_FALSE(group.is_backfill_deferred);
  EXPECT_EQ(get_updated_entry().holders, Servers{2});
  EXPECT_EQ(plan_members(), std::nullopt);

  complete_backfill();
  EXPECT_EQ(start_planned_epoch(), (Servers{0, 1}));
  EXPECT_EQ(get_updated_entry().holders, Servers{});
}

TEST_F(GroupPlannerTest, BackfillStartsAfterTheGracePeriod) {
  stop_servers({0});
  start_planned_epoch();
  grace_period_start += 1s;
  EXPECT_FALSE(get_updated_entry().is_backfill_deferred);
}

TEST_F(GroupPlannerTest, HoldersStayWhileAMemberIsDamagedOrRestarted) {
  group.holders = {2};
  set_report(view[0], group, true).has_damage = true;
  EXPECT_EQ(get_updated_entry().holders, Servers{2});
  set_report(view[0], group, true).is_unsynced = true;
  EXPECT_EQ(get_updated_entry().holders, Servers{2});
  complete_backfill();
  restart_server(view[0]);
  EXPECT_EQ(get_updated_entry().holders, Servers{2});
}

TEST_F(GroupPlannerTest, HistoryIsPrunedOnlyWhenAllMembersAreComplete) {
  for (Epoch epoch = 1; epoch <= 20; ++epoch) group.epoch_ends.push_back({epoch, 0});
  EXPECT_EQ(get_updated_entry().epoch_ends.front().epoch, 5);
  set_report(view[1], group, false);
  EXPECT_EQ(get_updated_entry().epoch_ends.size(), 20);
}

TEST_F(GroupPlannerTest, MoveKeepsTwoCompleteCopiesAtEveryStep) {
  target = {3, 2};
  for (const Servers& expected : {Servers{0, 1, 2}, Servers{0, 2, 3}, Servers{3, 2}}) {
    EXPECT_EQ(start_planned_epoch(), expected);
    EXPECT_FALSE(group.is_backfill_deferred);
    EXPECT_EQ(plan_members(), std::nullopt);
    complete_backfill();
  }
}

TEST_F(GroupPlannerTest, EvictedServerIsReplacedWithoutWaitingForItsSeal) {
  view[0].is_stalled = true;
  EXPECT_EQ(plan_members(), (Servers{1, 2}));
  EXPECT_EQ(list_servers(get_plan().servers_to_seal), Servers{1});
}

TEST_F(GroupPlannerTest, OnlyTheAssignedPrimaryIsSealedUnlessItHasStalled) {
  PlanningContext context = get_context();
  context.assignment.primary = 1;
  const auto list_sealed = [&] {
    return list_servers(plan_epoch(context, loads).value_or(EpochPlan{}).servers_to_seal);
  };
  EXPECT_EQ(list_sealed(), Servers{1});
  view[1].is_stalled = true;
  EXPECT_EQ(list_sealed(), Servers{0});
}

TEST_F(GroupPlannerTest, EvictedServerStaysIfThereIsNoSpare) {
  view[1].is_stalled = true;
  stop_servers({2, 3});
  EXPECT_EQ(plan_members(), std::nullopt);
}

TEST_F(GroupPlannerTest, OnlyCompleteMemberStaysWhenEvictedOrStopping) {
  set_report(view[1], group, false);
  view[0].is_stalled = true;
  EXPECT_EQ(plan_members(), std::nullopt);
  view[0].heartbeat.is_stopping = true;
  EXPECT_EQ(plan_members(), std::nullopt);
}

TEST_F(GroupPlannerTest, CompleteHolderBecomesPrimaryIfNoMemberIsComplete) {
  group.holders = {3};
  set_report(view[0], group, false);
  set_report(view[1], group, false);
  set_report(view[3], group, true);
  EXPECT_EQ(plan_members(), (Servers{3, 0, 1}));
}

// N560. Server 1 was relieved first by server 3, and then by server 2.
TEST_F(GroupPlannerTest, MergeStartsFromTheLargestPartEvenOnAFormerSubstitute) {
  group = make_group({0, 2});
  group.holders = {1, 3};
  stop_servers({0});
  set_report(view[1], group, false).live_bytes = kMiB;
  set_report(view[2], group, false).live_bytes = kMiB;
  set_report(view[3], group, false).live_bytes = 100 * kMiB;
  EXPECT_EQ(start_planned_epoch(), (Servers{3, 1}));
  set_report(view[3], group, false).live_bytes = 100 * kMiB;
  EXPECT_EQ(plan_members(), std::nullopt);
}

TEST_F(GroupPlannerTest, RestartedMemberAloneIsNotSealed) {
  stop_servers({1});
  restart_server(view[0]);
  EXPECT_EQ(plan_members(), std::nullopt);
  restart_server(view[1]);
  EXPECT_EQ(list_servers(get_plan().servers_to_seal), (Servers{0, 1}));
}

TEST_F(GroupPlannerTest, MemberOfUnknownStateIsNotReplaced) {
  view[0].liveness = ServerState::kUnknown;
  EXPECT_EQ(plan_members(), std::nullopt);
}

TEST_F(GroupPlannerTest, GroupIsLostUntilAnOriginalDiskReturns) {
  wipe_server(view[0]);
  wipe_server(view[1]);
  EXPECT_EQ(plan_members(), std::nullopt);
  group = get_updated_entry();
  EXPECT_TRUE(group.is_lost);

  view[1].heartbeat.sender.disk_id = make_member(1).disk_id;
  set_report(view[1], group, true);
  EXPECT_EQ(start_planned_epoch(), (Servers{1, 0}));
  EXPECT_FALSE(group.is_lost);
}

TEST_F(GroupPlannerTest, DataIsDiscardedOnlyIfNoHolderCanReturn) {
  accepts_data_loss = true;
  EXPECT_FALSE(get_plan().discards_data);
  group.holders = {3};
  stop_servers({3});
  set_report(view[0], group, false).is_backfill_blocked = true;
  set_report(view[1], group, false).is_backfill_blocked = true;
  view[1].heartbeat.groups.front().failed_sources = {3};
  EXPECT_FALSE(get_plan().discards_data);
  view[3].mode = ServerMode::kRemoved;
  EXPECT_TRUE(get_plan().discards_data);
}

}  // namespace
}  // namespace ldfs
