// What `ldfs status` says about stalls that the cluster cannot bypass.

#include <gmock/gmock.h>

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

using testing::ContainsRegex;

class StallReportTest : public LoadScenario {
 protected:
  std::string describe_problems() {
    std::string text;
    for (const Problem& problem : get_status().problems) text += problem.description + "\n";
    return text;
  }
};

TEST_F(StallReportTest, LinkWithoutASpareIsNamed) {
  options_.server_count = 2;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  get_network().partition(get_server(0).get_host(), get_server(1).get_host());
  const Mutation write = start_write(file, kNeighborRange);
  run_for(1s);
  EXPECT_EQ(describe_problems(), "");
  run_for(4s);
  EXPECT_THAT(describe_problems(), ContainsRegex("server server-. has waited [45] s for server"));
  get_network().heal_all();
  EXPECT_EQ(wait_for_result(write), 0);
  run_for(2s);
  EXPECT_EQ(describe_problems(), "");
}

TEST_F(StallReportTest, CallThatNoServerWaitsForIsNamed) {
  start_cluster();
  const ClientFile file = open_file();
  HeldMessages& attempts = proxy_->hold_messages(match_attempts(file), SIZE_MAX);
  const Mutation write = start_write(file);
  run_for(5s);
  EXPECT_THAT(describe_problems(),
              ContainsRegex(fmt::format("a call has waited [34] s for group {} on {}, ", group_,
                                        find_member(0).get_name())));
  attempts.release();
  EXPECT_EQ(wait_for_result(write), 0);
  run_for(2s);
  EXPECT_EQ(describe_problems(), "");
}

}  // namespace
}  // namespace ldfs
