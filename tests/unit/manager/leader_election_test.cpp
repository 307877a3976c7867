#include "manager/leader_election.h"

#include "manager/manager.h"
#include "namespace/cache/memory_cache.h"
#include "simulator/simulated_loop_group.h"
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

TEST_F(LeaderElectionTest, LeaderWhoseServerCountRisesIsNotReplaced) {
  for (uint32_t count = 0; count < 10; ++count) {
    run_rounds(1s, count, count + 1);
    ASSERT_FALSE(second.is_leader()) << count;
  }
}

TEST_F(LeaderElectionTest, LeaderWhoseServerCountOscillatesIsReplaced) {
  for (uint32_t step = 0; step < 6; ++step) run_rounds(1s, 1 + (step % 2), 4);
  EXPECT_TRUE(second.is_leader());
}

// Delays the reads of the placement state, as a queue of placement transactions does.
struct SlowPlacementStore : KeyValueStore {
  SlowPlacementStore(Clock& clock, KeyValueStore& store) : clock(clock), store(store) {}

  Task<StatusOr<TransactionResult>> execute(Transaction transaction) override {
    if (!transaction.reads.empty() && transaction.reads.front().key == "placement/head") {
      co_await sleep_for(clock, delay);
      if (!error.ok()) co_return error;
    }
    co_return co_await store.execute(std::move(transaction));
  }

  // The second candidate runs no voter.
  StoreHealth get_health() const override { return {.removed_managers = {"second"}}; }

  Clock& clock;
  KeyValueStore& store;
  Duration delay{};
  Status error;
};

// A whole manager as the first candidate.
struct LeaderRenewalTest : LeaderElectionTest {
  void SetUp() override {
    tasks.spawn(forward_result(manager.run(), Future<Status>(clock)));
    simulator.run_for(1s);
    ASSERT_TRUE(manager.get_metrics().status.is_leader);
  }

  SlowPlacementStore slow_store{clock, key_value_store};
  MemoryCacheContents cache_contents;
  MemoryCache cache{clock, cache_contents};
  SimulatedLoopGroup loops{simulator.add_process("first"), 1, 0s};
  Manager manager{loops,
                  slow_store,
                  cache,
                  {.name = "first",
                   .listen_address = "first:1",
                   .manager_addresses = {{"first", "first:1"}, {"second", "second:1"}}}};
  TaskGroup tasks;
};

TEST_F(LeaderRenewalTest, RefreshSlowerThanTheLeaderTimeoutDoesNotDelayTheRenewal) {
  slow_store.delay = 2 * first_options.leader_timeout;
  run_rounds(10s, std::nullopt, 0);
  EXPECT_FALSE(second.is_leader());
  EXPECT_TRUE(manager.get_metrics().status.is_leader);
}

TEST_F(LeaderRenewalTest, LeaderWhoseRefreshFailsIsReplaced) {
  slow_store.error = make_error(EIO, "injected");
  run_rounds(3s, std::nullopt, 0);
  EXPECT_TRUE(second.is_leader());
}

}  // namespace
}  // namespace ldfs
