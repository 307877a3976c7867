#include "control/eviction_table.h"

#include <gtest/gtest.h>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

struct EvictionTableTest : testing::Test {
  static constexpr Duration kRound = 100ms;

  EvictionTableTest() { run_round(); }

  void run_round() { table.readmit_servers(view, is_busy, now += kRound); }

  bool evict_server(ServerId id, EvictionCause cause = EvictionCause::kSlowness) {
    return table.try_evict(view, id, cause, "the reason", now);
  }

  // Evicts server 0, and lets it pass its first probe. Returns the time until that probe.
  Duration measure_backoff(EvictionCause cause) {
    EXPECT_TRUE(evict_server(0, cause));
    const TimePoint start_time = now;
    while (view[0].probe_state != ProbeState::kDue && now < start_time + 1h) run_round();
    const Duration backoff = now - start_time;
    view[0].probe_state = ProbeState::kPassed;
    run_round();
    EXPECT_TRUE(view[0].is_healthy());
    EXPECT_EQ(view[0].eviction_reason, "");
    return backoff;
  }

  ControlOptions options;
  ClusterView view = make_view(8);
  EvictionTable table{options, 2};
  TimePoint now;
  bool is_busy = false;
};

TEST_F(EvictionTableTest, BackoffDoublesUpToTheHistoryTime) {
  for (const Duration expected : {2s, 4s, 8s, 16s, 32s, 60s, 60s}) {
    EXPECT_EQ(measure_backoff(EvictionCause::kSlowness), expected);
  }
  now += options.history_time;
  EXPECT_EQ(measure_backoff(EvictionCause::kSlowness), 2s);
}

TEST_F(EvictionTableTest, BackoffIsLongerWhileTheClusterIsBusy) {
  is_busy = true;
  EXPECT_EQ(measure_backoff(EvictionCause::kSlowness), 16s);
}

TEST_F(EvictionTableTest, LastingStallAmongTheOthersEndsTheBackoff) {
  view[1].heartbeat.peers = {{.server = 2, .stall_time = 2s}};
  EXPECT_EQ(measure_backoff(EvictionCause::kSlowness), kRound);
}

TEST_F(EvictionTableTest, OnlyARepeatedSilenceHasABackoff) {
  EXPECT_EQ(measure_backoff(EvictionCause::kSilence), kRound);
  EXPECT_EQ(measure_backoff(EvictionCause::kSilence), 2s);
}

TEST_F(EvictionTableTest, EvictionWithoutAPassedProbeEndsOnlyWithARestart) {
  ASSERT_TRUE(evict_server(0));
  for (const ServerState liveness : {ServerState::kDown, ServerState::kUp}) {
    view[0].liveness = liveness;
    now += 1h;
    run_round();
    EXPECT_EQ(view[0].eviction_reason, "the reason");
  }
  EXPECT_EQ(view[0].get_state(), ServerState::kStalled);
  restart_server(view[0]);
  run_round();
  EXPECT_TRUE(view[0].is_healthy());
}

TEST_F(EvictionTableTest, HalfOfTheServersStayInUse) {
  for (ServerId id = 0; id < view.size(); ++id) EXPECT_EQ(evict_server(id), id < 4) << id;
}

TEST_F(EvictionTableTest, LastServerOfANeededFailureDomainStaysInUse) {
  for (ServerId id = 2; id < view.size(); ++id) view[id].failure_domain = "rack";
  EXPECT_TRUE(evict_server(0));
  EXPECT_FALSE(evict_server(1));
  view[1].liveness = ServerState::kDown;
  run_round();
  EXPECT_TRUE(view[0].is_healthy());
}

TEST_F(EvictionTableTest, SlowServerReturnsOnceAnotherIsFull) {
  ASSERT_TRUE(evict_server(0));
  ASSERT_TRUE(evict_server(1, EvictionCause::kSilence));
  view[2].heartbeat.is_full = true;
  run_round();
  EXPECT_TRUE(view[0].is_healthy());
  EXPECT_FALSE(view[1].is_healthy());
}

}  // namespace
}  // namespace ldfs
