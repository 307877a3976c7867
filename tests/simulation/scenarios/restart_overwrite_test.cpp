// Overwrites that start directly after all servers were killed, and lost the times of their
// records.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

// The time between two kills, from the last kill to the write, and between two starts.
using Delays = std::tuple<Duration, Duration, Duration>;

class RestartOverwriteTest : public testing::WithParamInterface<Delays>, public Scenario {};

TEST_P(RestartOverwriteTest, ReplacesAnotherClientsWrite) {
  const auto [kill_interval, write_delay, start_interval] = GetParam();
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  write_range(open_file());
  for (ServerNode& server : cluster_->get_servers()) {
    run_for(kill_interval);
    server.kill();
  }
  run_for(write_delay);
  const Mutation write = start_write(file);
  for (ServerNode& server : cluster_->get_servers()) {
    run_for(start_interval);
    server.start();
  }
  EXPECT_EQ(wait_for_result(write), 0);
  EXPECT_TRUE(is_stored(write));
}

INSTANTIATE_TEST_SUITE_P(, RestartOverwriteTest,
                         testing::Combine(testing::Values(0ms, 2ms, 10ms),
                                          testing::Values(0ms, 5ms),
                                          testing::Values(1ms, 10ms, 100ms)));

}  // namespace
}  // namespace ldfs
