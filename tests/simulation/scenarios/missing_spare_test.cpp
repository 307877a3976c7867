// A broken link in a cluster that has no spare failure domain.

#include <gmock/gmock.h>

#include "simulation/harness/manager_loss.h"
#include "simulation/scenarios/lasting_fault_scenario.h"

namespace ldfs {
namespace {

class MissingSpareTest : public testing::WithParamInterface<ClusterShape>,
                         public LastingFaultScenario {
 protected:
  MissingSpareTest() { set_shape(GetParam()); }

  Status read_records() {
    return get_simulator().run_task(read_list(file_, list_records(file_), kCallTimeout));
  }

  Status read_after_link_and_server_failure() {
    break_link(get_server(0), get_server(1));
    require_ok(read_records());
    get_server(0).kill();
    return read_records();
  }
};
INSTANTIATE_TEST_SUITE_P(, MissingSpareTest,
                         testing::Values(ClusterShape{2, 1, 2}, ClusterShape{2, 2, 2},
                                         ClusterShape{3, 1, 3}, ClusterShape{3, 2, 3}),
                         testing::PrintToStringParamName());

class SecondCopyTest : public MissingSpareTest {
 protected:
  // Returns the former primary, which only the client of `file_` reaches.
  ServerNode& replace_read_only_primary() {
    break_link(get_server(0), get_server(1));
    require_ok(read_records());
    ServerNode& old_primary = find_member(0);
    cluster_->partition_nodes({&old_primary, file_.client});
    wait_for_group([](const GroupEntry& group) { return !group.unsealed_primaries.empty(); });
    require_ok(read_range(writer_).status());
    break_link(old_primary, cluster_->add_server());
    run_for(20s);
    return old_primary;
  }

  void expect_writes_to_wait_for(ServerNode& old_primary) {
    const Mutation write = start_write(writer_);
    run_for(20s);
    EXPECT_FALSE(write.result->has_value());
    EXPECT_EQ(read_range(file_).status(), OkStatus());
    get_network().heal(old_primary.get_host());
    EXPECT_EQ(wait_for_result(write), 0);
    get_network().heal_all();
    EXPECT_EQ(read_range(file_).value(), read_range(writer_).value());
  }

  void SetUp() override {
    MissingSpareTest::SetUp();
    write_range(file_);
    writer_ = open_file();
    run_for(20s);
  }

  ClientFile writer_;
};
INSTANTIATE_TEST_SUITE_P(, SecondCopyTest, testing::Values(ClusterShape{2, 1, 2}),
                         testing::PrintToStringParamName());

TEST_P(MissingSpareTest, ReadsWorkDespiteABrokenLink) {
  break_link(get_server(0), get_server(1));
  ASSERT_EQ(read_records(), OkStatus());
  for (int round = 0; round < 30; ++round) {
    run_for(2s);
    ASSERT_EQ(read_records(), OkStatus());
  }
  heal_network();
  run_single_calls();
}

TEST_P(MissingSpareTest, WritesWaitForTheLinkWithoutBlockingReads) {
  const ClientFile file = create_file();
  break_link(get_server(0), get_server(1));
  const Mutation write{.result = file.client->start_task(write_list(
                           cluster_->get_recorder(), file, list_records(file), 2 * kTimeout))};
  run_for(20s);
  EXPECT_EQ(read_records(), OkStatus());
  get_network().heal_all();
  EXPECT_EQ(wait_for_result(write), 0);
}

TEST_P(MissingSpareTest, StatusNamesTheServersOfAReadOnlyGroup) {
  break_link(get_server(0), get_server(1));
  ASSERT_EQ(read_records(), OkStatus());
  run_for(10s);
  const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
  EXPECT_THAT(status.value().problems,
              testing::Contains(testing::Field(
                  &Problem::description,
                  testing::ContainsRegex("read-only.* was on server-.*, and is only on server-"))));
}

TEST_P(MissingSpareTest, ReadsWorkAfterOneEndOfTheBrokenLinkIsKilled) {
  EXPECT_EQ(read_after_link_and_server_failure(), OkStatus());
  const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
  EXPECT_EQ(status.value().groups.unavailable, 0);
  get_server(0).start();
  heal_network();
  EXPECT_EQ(read_records(), OkStatus());
}

TEST_P(MissingSpareTest, WritesResumeSoonAfterTheRepairOfALinkToARestartedServer) {
  break_link(get_server(0), get_server(1));
  get_server(1).restart();
  ASSERT_EQ(read_records(), OkStatus());
  run_for(1min);
  get_network().heal_all();
  EXPECT_EQ(get_simulator().run_task(
                write_list(cluster_->get_recorder(), file_, list_records(file_), 3s)),
            OkStatus());
}

TEST_P(SecondCopyTest, WritesWaitForAnUnsealedReadOnlyPrimary) {
  ServerNode& old_primary = replace_read_only_primary();
  cluster_->get_managers().front().restart();
  expect_writes_to_wait_for(old_primary);
}

TEST_P(SecondCopyTest, WritesWaitForAnUnsealedReadOnlyPrimaryAfterARecovery) {
  ServerNode& old_primary = replace_read_only_primary();
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_, {old_primary.get_name()}).status());
  expect_writes_to_wait_for(old_primary);
}

}  // namespace
}  // namespace ldfs
