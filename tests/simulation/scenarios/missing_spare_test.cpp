// A broken link in a cluster that has no spare failure domain.

#include <gmock/gmock.h>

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
using SecondCopyTest = MissingSpareTest;
INSTANTIATE_TEST_SUITE_P(, SecondCopyTest, testing::Values(ClusterShape{2, 1, 2}),
                         testing::PrintToStringParamName());
using ThirdCopyTest = MissingSpareTest;
INSTANTIATE_TEST_SUITE_P(, ThirdCopyTest,
                         testing::Values(ClusterShape{3, 1, 3}, ClusterShape{3, 2, 3}),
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

TEST_P(ThirdCopyTest, ReadsWorkAfterOneEndOfTheBrokenLinkIsKilled) {
  EXPECT_EQ(read_after_link_and_server_failure(), OkStatus());
}

// N195. The correct result is OkStatus().
TEST_P(SecondCopyTest, KnownFailureReadsWaitAfterOneEndOfTheBrokenLinkIsKilled) {
  EXPECT_EQ(get_errno(read_after_link_and_server_failure()), ETIMEDOUT);
  get_server(0).start();
  heal_network();
  EXPECT_EQ(read_records(), OkStatus());
}

}  // namespace
}  // namespace ldfs
