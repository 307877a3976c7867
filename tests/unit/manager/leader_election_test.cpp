#include "manager/leader_election.h"

#include "unit/manager/key_value_fixture.h"

namespace ldfs {
namespace {

struct LeaderElectionTest : KeyValueFixture {
  // A manager without a count of reachable servers is paused.
  void run_rounds(Duration duration, std::optional<uint32_t> first_count, uint32_t second_count) {
    for (const Duration end = simulator.now() + duration; simulator.now() < end;) {
      if (first_count) simulator.run_task(first.run_round(*first_count));
      simulator.run_task(second.run_round(second_count));
      simulator.run_for(first.get_round_interval());
    }
  }

  ManagerOptions first_options{.name = "first"};
  ManagerOptions second_options{.name = "second"};
  LeaderElection first{clock, key_value_store, first_options};
  LeaderElection second{clock, key_value_store, second_options};
};

TEST_F(LeaderElectionTest, PausedLeaderIsReplacedAndStepsDown) {
  run_rounds(10s, 4, 4);
  EXPECT_TRUE(first.has_recent_renewal());
  EXPECT_FALSE(second.is_leader());
  run_rounds(2s, std::nullopt, 4);
  EXPECT_TRUE(second.is_leader());
  EXPECT_FALSE(first.has_recent_renewal());
  run_rounds(10s, 4, 4);
  EXPECT_FALSE(first.is_leader());
}

TEST_F(LeaderElectionTest, RestartedLeaderLeadsAtOnce) {
  run_rounds(1s, 4, 4);
  LeaderElection restarted(clock, key_value_store, first_options);
  simulator.run_task(restarted.run_round(4));
  EXPECT_TRUE(restarted.is_leader());
}

TEST_F(LeaderElectionTest, ManagerThatReachesMoreServersTakesOver) {
  run_rounds(2s, 1, 4);
  EXPECT_TRUE(first.is_leader());
  run_rounds(2s, 1, 4);
  EXPECT_TRUE(second.is_leader());
  EXPECT_FALSE(first.is_leader());
}

}  // namespace
}  // namespace ldfs
