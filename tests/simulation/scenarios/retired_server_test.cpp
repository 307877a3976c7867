// Drained and removed servers that still run, or run again.

#include <gmock/gmock.h>

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class RetiredServerTest : public LoadScenario {
 protected:
  static constexpr ByteRange kAllGroups{0, 80 * uint64_t{kStripeSize}};

  // Returns a write from before the removal.
  Mutation restart_removed_server(size_t index) {
    options_.server_count = 2;
    start_cluster();
    Mutation write = write_range(open_file(), kAllGroups);
    run_for(1s);
    get_server(index).kill();
    run_for(2s);
    EXPECT_EQ(set_mode(get_server(index), ServerMode::kRemoved), 0);
    get_server(index).start();
    run_for(5s);
    return write;
  }
};

TEST_F(RetiredServerTest, ShutdownMovesNoDataOntoDrainedServers) {
  options_.server_count = 5;
  start_cluster();
  const Mutation write = write_range(open_file(), kAllGroups);
  for (const size_t index : {3, 4})
    ASSERT_EQ(set_mode(get_server(index), ServerMode::kDraining), 0);
  run_for(10s);
  for (ServerNode& server : cluster_->get_servers()) {
    server.request_stop();
    wait_until("the server's exit", [&] { return !server.is_running(); });
    run_for(2s);
  }
  for (const size_t index : {0, 1, 2}) get_server(index).start();
  run_for(5s);
  for (const size_t index : {3, 4}) ASSERT_EQ(set_mode(get_server(index), ServerMode::kRemoved), 0);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(is_stored(write));
}

TEST_F(RetiredServerTest, StatusNamesADrainedServerThatWritesNeed) {
  options_.server_count = 3;
  start_cluster();
  const ClientFile file = open_file();
  ASSERT_EQ(set_mode(get_server(2), ServerMode::kDraining), 0);
  run_for(5s);
  get_server(0).kill();
  run_for(2s);
  EXPECT_THAT(get_status().problems,
              testing::Contains(
                  testing::Field(&Problem::remedy, testing::HasSubstr("server resume server-2"))));
  ASSERT_EQ(set_mode(get_server(2), ServerMode::kActive), 0);
  EXPECT_TRUE(is_stored(write_range(file, kAllGroups)));
}

TEST_F(RetiredServerTest, RemovedServerTakesNoWriteUntilItIsResumed) {
  restart_removed_server(1);
  const ClientFile file = open_file();
  EXPECT_EQ(wait_for_result(start_write(file, kRange, 5s)), ETIMEDOUT);
  ASSERT_EQ(set_mode(get_server(1), ServerMode::kActive), 0);
  EXPECT_TRUE(is_stored(write_range(file)));
}

// Nothing would seal its epoch while it is cut off, so it could serve old data.
TEST_F(RetiredServerTest, RemovedServerJoinsNoReadOnlyEpoch) {
  const Mutation write = restart_removed_server(1);
  get_server(0).restart();
  run_for(5s);
  for (const ServerStatus& server : get_status().servers) {
    EXPECT_EQ(server.member_count == 0, server.mode == ServerMode::kRemoved);
  }
  EXPECT_TRUE(is_stored(write));
}

TEST_F(RetiredServerTest, WriteDoesNotWaitForADrainedServerThatHasLostPower) {
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  ServerNode& server = find_member(0);
  ASSERT_EQ(set_mode(server, ServerMode::kDraining), 0);
  run_for(5s);
  server.lose_power();
  EXPECT_EQ(wait_for_result(start_write(file, kNeighborRange, 1s)), 0);
}

}  // namespace
}  // namespace ldfs
