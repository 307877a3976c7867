#include "manager/placement_store.h"

#include "common/codec.h"
#include "manager/placement_format.h"
#include "unit/manager/key_value_fixture.h"

namespace ldfs {
namespace {

constexpr ClusterId kClusterId = 7;

StateChange make_new_server(const std::string& name) {
  return {.server = ServerRecord{.entry = {.name = name}}};
}

// Two managers on one database.
struct PlacementStoreTest : KeyValueFixture {
  PlacementStore make_store(ClusterId cluster_id = kClusterId) {
    return {clock, key_value_store, cluster_id, [] {}};
  }

  void create_groups(uint32_t count) {
    const TargetParameters parameters{{{0, "rack"}}, 1, count};
    ASSERT_EQ(run_task(first.commit({.targets = balance_targets({}, parameters)})), 0);
    ASSERT_EQ(run_task(second.refresh()), 0);
  }

  PlacementStore first = make_store();
  PlacementStore second = make_store();
};

TEST_F(PlacementStoreTest, ConcurrentRegistrationsGetDenseIds) {
  std::vector<Task<Status>> commits;
  commits.reserve(100);
  for (int index = 0; index < 100; ++index) {
    commits.push_back(
        (index % 2 == 0 ? first : second).commit(make_new_server(std::to_string(index))));
  }
  EXPECT_EQ(simulator.run_task(wait_for_all(clock, std::move(commits))), std::vector<Status>(100));
  ASSERT_EQ(run_task(first.refresh()), 0);
  ASSERT_EQ(first.get_state().servers.size(), 100);
  EXPECT_EQ(first.get_state().servers.back().entry.id, 99);
  EXPECT_EQ(first.get_state().map.get_revision(), 2);
  EXPECT_EQ(run_task(second.commit(make_new_server("0"))), ESTALE);
}

TEST_F(PlacementStoreTest, OnlyOneSuccessorOfAnEntryCommits) {
  create_groups(2);
  EXPECT_EQ(run_task(first.commit({.group = GroupEntry{.id = 0, .epoch = 1}})), 0);
  EXPECT_EQ(first.get_state().get_started_group_count(), 0);
  EXPECT_EQ(run_task(second.commit({.group = GroupEntry{.id = 0, .epoch = 1}})), ESTALE);
  EXPECT_EQ(run_task(second.commit({.group = GroupEntry{.id = 1, .epoch = 1}})), 0);
  EXPECT_EQ(second.get_state().get_started_group_count(), 2);
  EXPECT_EQ(second.get_state().map.get_delta(2).groups.size(), 1);
}

// The second manager has sealed old disks before the first stores the released version.
TEST_F(PlacementStoreTest, EpochCannotEndBelowItsReleasedVersion) {
  create_groups(1);
  ASSERT_EQ(run_task(first.commit({.released = ReleasedVersions{.versions = {{3, 7}}}})), 0);
  const GroupEntry successor{.epoch = 4};
  EXPECT_EQ(run_task(second.commit({.group = successor, .last_version = Version{3, 6}})), ESTALE);
  EXPECT_EQ(run_task(second.commit({.group = successor, .last_version = Version{3, 7}})), 0);
  EXPECT_EQ(run_task(second.commit({.released = ReleasedVersions{.versions = {{3, 1}}}})), ESTALE);
}

TEST_F(PlacementStoreTest, HeldTransactionCannotReplaceALaterOne) {
  create_groups(1);
  inject_fault(TransactionFault::kHold);
  EXPECT_EQ(run_task(first.commit({.group = GroupEntry{.epoch = 1, .holders = {1}}})), ETIMEDOUT);
  EXPECT_EQ(run_task(first.commit({.group = GroupEntry{.epoch = 1, .holders = {2}}})), 0);
  key_value_store.release_transactions();
  simulator.run_for(1s);
  ASSERT_EQ(run_task(second.refresh()), 0);
  EXPECT_EQ(second.get_state().map.get_groups(), first.get_state().map.get_groups());
}

TEST_F(PlacementStoreTest, OtherManagersLoadTheFailoverEpoch) {
  create_groups(1);
  ASSERT_EQ(run_task(first.commit({.group = GroupEntry{.epoch = 5, .failover_epoch = 3}})), 0);
  ASSERT_EQ(run_task(second.refresh()), 0);
  EXPECT_EQ(second.get_state().map.get_groups()[0].failover_epoch, 3);
}

TEST_F(PlacementStoreTest, OtherManagersLoadThatAGroupAwaitsACopy) {
  create_groups(1);
  ASSERT_EQ(run_task(first.commit({.group = GroupEntry{.epoch = 5, .awaits_copy = true}})), 0);
  ASSERT_EQ(run_task(second.refresh()), 0);
  EXPECT_TRUE(second.get_state().map.get_groups()[0].awaits_copy);
}

// Managers of release 0.5.0 read versions up to 3, and would not find the namespace.
TEST_F(PlacementStoreTest, FirstChangeMakesVersion3Unreadable) {
  create_groups(1);
  const Revision revision = first.get_state().map.get_revision();
  simulator.get_database().apply_transaction(
      {.puts = {{"placement/head", encode(StoredPlacementHead{3, kClusterId, revision})}}});
  ASSERT_EQ(run_task(second.refresh()), 0);
  ASSERT_EQ(run_task(second.commit(make_new_server("a"))), 0);
  const auto result = simulator.get_database().apply_transaction({.reads = {{"placement/head"}}});
  EXPECT_GT(decode<StoredPlacementHead>(result.reads.at(0).at(0).value).value().format_version, 3);
}

TEST_F(PlacementStoreTest, GroupOfVersion2KeepsItsFailoverEpoch) {
  create_groups(1);
  simulator.get_database().apply_transaction(
      {.puts = {{"placement/head", encode(StoredPlacementHead{2, kClusterId, 2})},
                {"placement/groups/00000000",
                 encode(StoredVersion2Group{{.revision = 2, .epoch = 5}, 3})}}});
  ASSERT_EQ(run_task(second.refresh()), 0);
  EXPECT_EQ(second.get_state().map.get_groups()[0].failover_epoch, 3);
}

TEST_F(PlacementStoreTest, GroupOfVersion1CountsAsFailedOver) {
  create_groups(1);
  simulator.get_database().apply_transaction(
      {.puts = {{"placement/head", encode(StoredPlacementHead{1, kClusterId, 2})},
                {"placement/groups/00000000", encode(StoredGroup{.revision = 2, .epoch = 5})}}});
  ASSERT_EQ(run_task(second.refresh()), 0);
  EXPECT_EQ(second.get_state().map.get_groups()[0].failover_epoch, 5);
}

TEST_F(PlacementStoreTest, ChangeWithALostReplyReachesTheCopy) {
  inject_fault(TransactionFault::kLoseReply);
  EXPECT_EQ(run_task(first.commit(make_new_server("a"))), ETIMEDOUT);
  EXPECT_NE(first.get_state().find_server("a"), nullptr);
}

TEST_F(PlacementStoreTest, LargeBatchIsSplitWithinTheTransactionLimits) {
  create_groups(kMaxGroupCount);
  std::vector<Task<Status>> commits;
  commits.reserve(kMaxGroupCount);
  for (GroupId id = 0; id < kMaxGroupCount; ++id) {
    commits.push_back(first.commit({.group = GroupEntry{.id = id, .epoch = 1}}));
  }
  simulator.run_task(wait_for_all(clock, std::move(commits)));
  EXPECT_EQ(first.get_state().get_started_group_count(), kMaxGroupCount);
  EXPECT_LT(first.get_state().map.get_revision(), 20);
}

TEST_F(PlacementStoreTest, RollbackIsRecordedAndStopsAllChanges) {
  ASSERT_EQ(run_task(first.commit(make_new_server("a"))), 0);
  EXPECT_EQ(run_task(second.verify_revision(1)), 0);
  EXPECT_EQ(run_task(second.verify_revision(2)), EIO);
  EXPECT_NE(run_task(first.commit(make_new_server("b"))), 0);
  PlacementStore restarted = make_store();
  EXPECT_EQ(run_task(restarted.verify_revision(0)), EIO);
}

TEST_F(PlacementStoreTest, RefusesAnotherClusterOrFormat) {
  ASSERT_EQ(run_task(first.commit({})), 0);
  PlacementStore other_cluster = make_store(kClusterId + 1);
  EXPECT_EQ(run_task(other_cluster.refresh()), EPROTO);

  std::string head = database.get_entries().at("placement/head").value;
  ++head.front();
  database.apply_transaction({.puts = {{"placement/head", head}}});
  EXPECT_EQ(run_task(first.refresh()), EPROTO);
}

}  // namespace
}  // namespace ldfs
