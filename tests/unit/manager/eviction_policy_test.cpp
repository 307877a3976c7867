#include "manager/eviction_policy.h"

#include <gtest/gtest.h>

#include <functional>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

using Servers = std::vector<ServerId>;

struct LinkState {
  Duration latency = 10ms;
  uint64_t records_per_tick = 10;
  bool is_stalled = false;
};

struct EvictionPolicyTest : testing::Test {
  static constexpr Duration kTick = 100ms;

  // Feeds reports of every link between servers that are not evicted, and returns those evicted.
  Servers run_for(Duration duration,
                  const std::function<LinkState(ServerId primary, ServerId backup)>& get_link) {
    for (const TimePoint end = now + duration; now < end; now += kTick) {
      for (ServerId primary = 0; primary < view.size(); ++primary) {
        view[primary].heartbeat.peers.resize(view.size());
        for (ServerId backup = 0; backup < view.size(); ++backup) {
          update_report(primary, backup, get_link(primary, backup));
        }
      }
      policy.update_evictions(view, now);
    }
    Servers evicted;
    for (ServerId server = 0; server < view.size(); ++server) {
      if (view[server].eviction) evicted.push_back(server);
    }
    return evicted;
  }

  void update_report(ServerId primary, ServerId backup, const LinkState& link) {
    PeerReport& report = view[primary].heartbeat.peers[backup];
    const bool is_used = primary != backup && !view[primary].eviction && !view[backup].eviction;
    report.server = backup;
    report.stall_time = is_used && link.is_stalled ? report.stall_time + kTick : Duration{};
    if (!is_used || link.is_stalled) return;
    const bool has_eviction = std::ranges::any_of(
        view, [](const ServerView& server) { return server.eviction.has_value(); });
    const uint64_t count = link.records_per_tick * (has_eviction ? rate_with_eviction : rate);
    report.record_count += count;
    report.byte_count += count * record_size;
    report.total_latency += count * link.latency;
  }

  // Each test starts as the throughput falls to a third.
  void SetUp() override {
    run_for(5s, [](ServerId, ServerId) { return LinkState{}; });
    rate = 1;
  }

  // Factors of LinkState::records_per_tick.
  uint64_t rate = 3;
  uint64_t rate_with_eviction = 3;
  uint64_t record_size = 1000;
  ClusterView view = make_view(8);
  EvictionPolicy policy{{}, 2};
  TimePoint now;
};

LinkState slow_down_server_3(ServerId primary, ServerId backup) {
  return {.latency = primary == 3 || backup == 3 ? 100ms : 10ms};
}

TEST_F(EvictionPolicyTest, SlowServerIsEvictedForLongerEachTime) {
  EXPECT_EQ(run_for(3s, slow_down_server_3), Servers{});
  EXPECT_EQ(run_for(2s, slow_down_server_3), Servers{3});
  EXPECT_EQ(run_for(25s, slow_down_server_3), Servers{});
  EXPECT_EQ(run_for(5s, slow_down_server_3), Servers{3});
  EXPECT_EQ(run_for(25s, slow_down_server_3), Servers{3});
}

TEST_F(EvictionPolicyTest, LongQueueAtFullThroughputEvictsNone) {
  rate = 3;
  EXPECT_EQ(run_for(8s, slow_down_server_3), Servers{});
}

TEST_F(EvictionPolicyTest, LargerRecordsAreNoLossOfThroughput) {
  record_size *= 3;
  EXPECT_EQ(run_for(8s, slow_down_server_3), Servers{});
}

TEST_F(EvictionPolicyTest, EvictionWithoutGainEndsEarlyAndIsNotRepeated) {
  rate_with_eviction = 1;
  const auto get_link = [](ServerId, ServerId backup) {
    return LinkState{.latency = backup == 3 ? 1s : 10ms};
  };
  EXPECT_EQ(run_for(5s, get_link), Servers{3});
  for (int round = 0; round < 100; ++round) ASSERT_EQ(run_for(4s, get_link), Servers{});
}

TEST_F(EvictionPolicyTest, EndOfTheLoadDoesNotEndAnEviction) {
  rate_with_eviction = 0;
  EXPECT_EQ(run_for(15s, slow_down_server_3), Servers{3});
}

TEST_F(EvictionPolicyTest, ShortSlowPeriodsAreTolerated) {
  for (int round = 0; round < 5; ++round) {
    EXPECT_EQ(run_for(2s, slow_down_server_3), Servers{});
    EXPECT_EQ(run_for(2s, [](ServerId, ServerId) { return LinkState{}; }), Servers{});
  }
}

TEST_F(EvictionPolicyTest, ServerThatOnlySendsSlowlyIsEvicted) {
  const auto get_link = [](ServerId primary, ServerId) {
    return LinkState{.latency = primary == 3 ? 100ms : 10ms};
  };
  EXPECT_EQ(run_for(5s, get_link), Servers{3});
}

TEST_F(EvictionPolicyTest, BusyServerIsNotSlow) {
  const auto get_link = [](ServerId, ServerId backup) {
    return backup == 3 ? LinkState{100ms, 50} : LinkState{};
  };
  EXPECT_EQ(run_for(10s, get_link), Servers{});
}

TEST_F(EvictionPolicyTest, AtMostOneServerInEightIsEvictedAsSlow) {
  const auto get_link = [](ServerId, ServerId backup) {
    return LinkState{.latency = backup < 3 ? (backup + 1) * 100ms : 10ms};
  };
  EXPECT_EQ(run_for(20s, get_link), Servers{2});
}

TEST_F(EvictionPolicyTest, BrokenLinkCostsOneServer) {
  const auto get_link = [](ServerId primary, ServerId backup) {
    return LinkState{.is_stalled = primary + backup == 1};
  };
  EXPECT_EQ(run_for(1500ms, get_link), Servers{});
  EXPECT_EQ(run_for(4s, get_link).size(), 1);
}

TEST_F(EvictionPolicyTest, ServerThatReachesNoPeerIsEvictedInsteadOfThem) {
  const auto get_link = [](ServerId primary, ServerId) {
    return LinkState{.is_stalled = primary == 5};
  };
  EXPECT_EQ(run_for(3s, get_link), Servers{5});
}

TEST_F(EvictionPolicyTest, StallOfAllServersEvictsNone) {
  EXPECT_EQ(run_for(4s, [](ServerId, ServerId) { return LinkState{.is_stalled = true}; }),
            Servers{});
}

TEST_F(EvictionPolicyTest, StallDuringAPauseDoesNotCountAfterIt) {
  const auto get_link = [](ServerId, ServerId backup) {
    return LinkState{.is_stalled = backup == 2};
  };
  view[2].liveness = ServerState::kDown;
  EXPECT_EQ(run_for(10s, get_link), Servers{});
  view[2].liveness = ServerState::kUp;
  EXPECT_EQ(run_for(1s, get_link), Servers{});
  EXPECT_EQ(run_for(2s, get_link), Servers{2});
}

}  // namespace
}  // namespace ldfs
