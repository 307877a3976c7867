// The meter, the estimator and the balancer together, in the queueing model.

#include <gtest/gtest.h>

#include "unit/control/queueing_model.h"

namespace ldfs {
namespace {

constexpr double kSpeed = 4000;
constexpr ServerId kSlowServer = 3;

QueueingModelOptions make_cluster(double slow_fraction) {
  std::vector<double> speeds(32, kSpeed);
  speeds[kSlowServer] *= slow_fraction;
  return {.speeds = speeds, .writer_count = 2000};
}

// The speeds differ by up to 4 times and drift, and one server in 80 has a tenth of the mean.
QueueingModelOptions make_uneven_cluster(uint64_t seed, uint32_t writer_count) {
  QueueingModelOptions options{.seed = seed, .writer_count = writer_count, .drift = 0.03};
  SeededRandom random(seed);
  for (ServerId server = 0; server < 336; ++server) {
    const double percentage =
        server % 80 == 7 ? 10 : static_cast<double>(random.draw_between(40, 160));
    options.speeds.push_back(kSpeed / 4 * percentage / 100);
  }
  return options;
}

class UnevenClusterTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seed, UnevenClusterTest, testing::Values(1, 2, 3));

TEST_P(UnevenClusterTest, SynchronousWritersConvergeAndStayNearTheIdeal) {
  QueueingModel model(make_uneven_cluster(GetParam(), 16'000));
  model.run_load(5s);
  EXPECT_GE(model.run_load(1s), 0.85);
  model.run_load(4s);
  const uint64_t settled_count = model.get_epoch_change_count();
  EXPECT_GE(model.run_load(20s), 0.85);
  // A limit cycle of one server in 16 s would be 4 changes a second for that server.
  EXPECT_LE(model.get_epoch_change_count() - settled_count, 336 * 20 / 4);
  model.run_idle(5s);
  EXPECT_EQ(model.count_memberships(7), 32);
  model.run_load(1s);
  EXPECT_GE(model.run_load(1s), 0.85);
}

TEST(ConvergenceTest, EqualServersKeepTheirRoles) {
  for (const uint32_t writer_count : {32, 2000, 64'000}) {
    QueueingModelOptions options = make_cluster(1);
    options.writer_count = writer_count;
    QueueingModel model(options);
    model.run_load(20s);
    EXPECT_EQ(model.get_substituted_fraction(), 0);
    EXPECT_LE(model.get_epoch_change_count(), 32);
  }
}

TEST(ConvergenceTest, UnknownForwardingCostDoesNotMatter) {
  for (const double forwarding_cost : {0.0, 0.5, 1.0}) {
    QueueingModelOptions options = make_cluster(0.5);
    options.forwarding_cost = forwarding_cost;
    QueueingModel model(options);
    model.run_load(3s);
    EXPECT_GE(model.run_load(5s), 0.95) << forwarding_cost;
  }
}

TEST(ConvergenceTest, SlowServerKeepsItsRolesUnderALoadThatItCanCarry) {
  QueueingModelOptions options = make_cluster(0.5);
  options.writer_count = 64;
  QueueingModel model(options);
  model.run_load(10s);
  EXPECT_EQ(model.get_epoch_change_count(), 0);
}

TEST(ConvergenceTest, ShortStallsOfHostsMoveFewRecordsToSubstitutes) {
  QueueingModelOptions options = make_cluster(1);
  options.writer_count = 32'000;
  options.stall_probability = 0.03;
  options.link_latency = 15ms;
  QueueingModel model(options);
  EXPECT_GE(model.run_load(30s), 0.93);
  EXPECT_LE(model.get_substituted_fraction(), 0.05);
}

// Every server has a long queue now and then, and its rate meanwhile says nothing.
TEST(ConvergenceTest, HostsThatStallAllTheTimeCauseNoSteadyChurn) {
  QueueingModelOptions options = make_cluster(1);
  options.writer_count = 32'000;
  options.stall_probability = 0.2;
  options.link_latency = 15ms;
  QueueingModel model(options);
  model.run_load(80s);
  EXPECT_LE(model.get_epoch_change_count(), 32 * 20);
  EXPECT_LE(model.get_substituted_fraction(), 1.0 / 5);
}

TEST(ConvergenceTest, ShortStallsOfEqualHostsMoveFewRolesOfSynchronousWriters) {
  uint64_t epoch_change_count = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    QueueingModelOptions options = make_cluster(1);
    options.seed = seed;
    options.stall_probability = 0.03;
    QueueingModel model(options);
    model.run_load(20s);
    epoch_change_count += model.get_epoch_change_count();
  }
  // 0.5 for each server in 10 s.
  EXPECT_LE(epoch_change_count, 4 * 32);
}

TEST(ConvergenceTest, RolesFollowTheSpeedsForMinutes) {
  QueueingModelOptions options = make_uneven_cluster(1, 3000);
  options.speeds.resize(64);
  options.drift = 0.05;
  QueueingModel model(options);
  model.run_load(60s);
  EXPECT_GE(model.run_load(60s), 0.9);
}

// N560: every 4 s another server drops to a quarter of its speed for 12 s. The lists in flight are
// 3.5 s of work.
TEST(ConvergenceTest, LongListsKeepTheirRateWhileServersSlowDownInTurn) {
  constexpr double kListSpeed = 1000;
  QueueingModel model({.speeds = std::vector<double>(64, kListSpeed),
                       .writer_count = 500,
                       .list_length = 178,
                       .stall_probability = 0.01,
                       .link_latency = 12ms,
                       .epoch_change_time = 400ms});
  constexpr ServerId kSlowdownCount = 12;
  double total_fraction = 0;
  for (ServerId server = 0; server < kSlowdownCount; ++server) {
    model.set_speed(server, kListSpeed / 4);
    if (server >= 3) model.set_speed(server - 3, kListSpeed);
    total_fraction += model.run_load(4s);
  }
  EXPECT_GE(total_fraction / kSlowdownCount, 0.88);
}

TEST(ConvergenceTest, RecoveredServerKeepsItsRolesInTheNextCheckpoint) {
  QueueingModel model(make_cluster(0.25));
  model.run_load(5s);
  EXPECT_LE(model.count_memberships(kSlowServer), 10);
  model.set_speed(kSlowServer, kSpeed);
  model.run_idle(5s);
  model.run_load(5s);
  EXPECT_GE(model.count_memberships(kSlowServer), 32);
}

TEST(ConvergenceTest, NewLeaderKeepsTheRoles) {
  QueueingModel model(make_cluster(0.25));
  model.run_load(5s);
  model.change_leader();
  EXPECT_GE(model.run_load(500ms), 0.95);
  EXPECT_LE(model.count_memberships(kSlowServer), 10);
}

}  // namespace
}  // namespace ldfs
