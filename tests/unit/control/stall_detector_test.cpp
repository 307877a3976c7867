#include "control/stall_detector.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

struct StallDetectorTest : testing::Test {
  static constexpr Duration kRound = 100ms;

  StallDetectorTest() {
    view.back().heartbeat.waiting_client_count = 1;
    run_for(kRound);
  }

  // Every server but the silent ones answers each round. A peer with neither count stalls. Returns
  // the number of new suspicions.
  size_t run_for(Duration duration) {
    size_t count = 0;
    for (const TimePoint end = now + duration; now < end;) {
      now += kRound;
      for (ServerId id = 0; id < view.size(); ++id) {
        if (silent_servers.contains(id)) {
          ++view[id].silent_round_count;
          continue;
        }
        view[id].silent_round_count = 0;
        if (view[id].probe_state == ProbeState::kDue) view[id].probe_state = ProbeState::kPassed;
        if (id < late_server_count) continue;
        view[id].heartbeat.report_time = now.time_since_epoch();
        if (!idle_servers.contains(id))
          view[id].heartbeat.submitted_bytes += submitted_bytes_per_round;
        view[id].heartbeat.backlog_byte_microseconds +=
            submitted_bytes_per_round * (backlog_delay / 1us);
        for (PeerReport& peer : view[id].heartbeat.peers) advance_report(peer);
      }
      meter.add_reports(view);
      const Suspicions suspicions = detector.update_suspicions(view, meter, now);
      count += suspicions.server_count + suspicions.link_count;
    }
    return count;
  }

  void advance_report(PeerReport& peer) const {
    if (peer.record_count != 0) {
      ++peer.record_count;
      peer.byte_count += kMiB;
      peer.total_latency += record_latency;
    } else if (peer.confirmation_count != 0) {
      ++peer.confirmation_count;
    } else {
      peer.stall_time += kRound;
    }
  }

  size_t pause_server(ServerId server, Duration duration) {
    silent_servers = {server};
    const size_t count = run_for(duration);
    silent_servers.clear();
    run_for(2 * kRound);
    EXPECT_FALSE(view[server].is_stalled);
    return count;
  }

  ControlOptions options;
  ClusterView view = make_view(256);
  std::set<ServerId> silent_servers;
  std::set<ServerId> idle_servers;  // They receive no bytes from clients.
  ServerId late_server_count = 0;   // The first ones answer after the end of the round.
  Duration record_latency = 1ms;
  uint64_t submitted_bytes_per_round = 0;
  Duration backlog_delay{};
  TimePoint now;
  LoadMeter meter;
  StallDetector detector{options, 2, 1s};
};

TEST_F(StallDetectorTest, SilentServerIsSuspectedOnlyIfARequestWaits) {
  view.back().heartbeat.waiting_client_count = 0;
  silent_servers = {3};
  EXPECT_EQ(run_for(500ms), 0);
  view[0].heartbeat.peers = {{.server = 3}};
  EXPECT_EQ(run_for(kRound), 1);
  EXPECT_TRUE(view[3].is_stalled);
}

TEST_F(StallDetectorTest, SilentServerThatAnswersOtherServersIsNotSuspected) {
  view[0].heartbeat.peers = {{.server = 3, .record_count = 1},
                             {.server = 4, .confirmation_count = 1}};
  silent_servers = {3, 4};
  EXPECT_EQ(run_for(900ms), 0);
}

TEST_F(StallDetectorTest, SilentServerWithOverlappingWritersIsNotSuspected) {
  view[3].heartbeat.groups = {{.has_recent_conflict = true}};
  view[0].heartbeat.peers = {{.server = 3}};
  EXPECT_EQ(pause_server(3, 900ms), 0);
}

TEST_F(StallDetectorTest, PauseRaisesOnlyThatServersTimeoutAndOnlyForAWhile) {
  EXPECT_EQ(pause_server(1, 300ms), 1);
  EXPECT_EQ(pause_server(1, 600ms), 0);
  EXPECT_EQ(pause_server(2, kRound), 1);
  run_for(options.history_time);
  EXPECT_EQ(pause_server(1, kRound), 1);
}

TEST_F(StallDetectorTest, ManyLateHeartbeatsAddOneRoundForTwoSeconds) {
  const auto delay_heartbeats = [&](ServerId server_count) {
    late_server_count = server_count;
    run_for(kRound);
    late_server_count = 0;
    run_for(kRound);
  };
  delay_heartbeats(20);
  EXPECT_EQ(pause_server(100, kRound), 1);
  delay_heartbeats(40);
  EXPECT_EQ(pause_server(101, kRound), 0);
  EXPECT_EQ(pause_server(102, 2 * kRound), 1);
  run_for(2s);
  EXPECT_EQ(pause_server(103, kRound), 1);
}

TEST_F(StallDetectorTest, SilenceUnderDeepQueuesMustLastFourRounds) {
  submitted_bytes_per_round = kMiB;
  backlog_delay = 140ms;
  run_for(kRound);
  EXPECT_EQ(pause_server(1, 300ms), 0);
  EXPECT_EQ(pause_server(2, 400ms), 1);
}

// N560. A job has had queued pieces for a minute.
struct BulkJobTest : StallDetectorTest {
  BulkJobTest() {
    submitted_bytes_per_round = kMiB;
    backlog_delay = 140ms;
    view[100].heartbeat.peers = {{.server = 101, .record_count = 1}};
    view[101].heartbeat.peers = {{.server = 100, .record_count = 1}};
    run_for(1min);
  }

  void stall_disk(ServerId server) { view[server].heartbeat.peers = {{.server = server}}; }
};

TEST_F(BulkJobTest, StallThatDelaysNobodyMustLastSixSeconds) {
  stall_disk(3);
  view[4].heartbeat.peers = {{.server = 5}};
  EXPECT_EQ(run_for(5900ms), 0);
  EXPECT_EQ(run_for(kRound), 2);
}

TEST_F(BulkJobTest, StallThatStopsTheJobIsActedOnEarlier) {
  stall_disk(3);
  submitted_bytes_per_round = 0;
  EXPECT_EQ(run_for(4900ms), 0);
  EXPECT_EQ(run_for(400ms), 1);
}

TEST_F(BulkJobTest, SilenceThatDelaysNobodyCausesNoEviction) {
  view[3].heartbeat_time = now;
  EXPECT_EQ(pause_server(3, 900ms), 0);
}

TEST_F(BulkJobTest, EvictedServerWhoseDiskStallsRepeatedlyKeepsItsGroups) {
  options.min_exclusion_time = 1min;
  idle_servers = {3};
  stall_disk(3);
  ASSERT_EQ(run_for(6s), 1);
  for (int count = 0; count < 5; ++count) {
    stall_disk(3);
    run_for(2s);
  }
  EXPECT_FALSE(view[3].has_lasting_stall);
  run_for(4s);
  EXPECT_TRUE(view[3].has_lasting_stall);
}

TEST_F(BulkJobTest, UsualTimeoutReturnsAfterTheJob) {
  backlog_delay = {};
  run_for(10s);
  stall_disk(3);
  EXPECT_EQ(run_for(400ms), 1);
}

TEST_F(StallDetectorTest, LinkIsNotBlamedForADiskWhoseStallIsReportedLater) {
  view[0].heartbeat.peers = {{.server = 3}};
  run_for(2 * kRound);
  view[3].heartbeat.peers = {{.server = 3}};
  EXPECT_EQ(run_for(1s), 1);
  EXPECT_TRUE(view[3].is_stalled);
}

// N831
TEST_F(StallDetectorTest, LinkIsNotBlamedForADiskStallThatHasJustEnded) {
  view[0].heartbeat.peers = view[3].heartbeat.peers = {{.server = 3}};
  run_for(3 * kRound);
  view[3].heartbeat.peers.clear();
  EXPECT_EQ(run_for(2 * kRound), 0);
  EXPECT_EQ(run_for(500ms), 1);
}

// N560. A merge would block the groups that it has kept.
TEST_F(StallDetectorTest, EvictedServerHasALastingStallOnlyIfRequestsWaitForIt) {
  submitted_bytes_per_round = kMiB;
  options.min_exclusion_time = 1min;
  for (const ServerId id : {3, 4}) view[id].heartbeat.peers = {{.server = id}};
  ASSERT_EQ(run_for(400ms), 2);
  view[3].heartbeat.peers.clear();
  idle_servers = {3, 4};
  run_for(4s);
  EXPECT_FALSE(view[3].has_lasting_stall);
  EXPECT_TRUE(view[4].has_lasting_stall);
}

TEST_F(StallDetectorTest, ServerThatAnswersNoneOfSeveralIsEvictedInsteadOfItsLinks) {
  for (const ServerId primary : {0, 1, 2}) view[primary].heartbeat.peers = {{.server = 3}};
  view[5].heartbeat.peers = {{.server = 5}, {.server = 6}, {.server = 7}};
  EXPECT_EQ(run_for(400ms), 1);
  EXPECT_EQ(view[5].eviction_reason, "its disk stalled for 400 ms");
  view[5].heartbeat.peers.clear();
  EXPECT_TRUE(view[3].is_failing);
  EXPECT_EQ(run_for(kRound), 1);
  EXPECT_TRUE(view[3].is_stalled);
  EXPECT_TRUE(view[3].unreachable_partners.empty());
}

TEST_F(StallDetectorTest, ServerThatHasJustLostRolesGetsTimeToEmptyItsQueue) {
  view[3].relief_time = now;
  for (const ServerId primary : {0, 1, 2}) view[primary].heartbeat.peers = {{.server = 3}};
  EXPECT_EQ(run_for(1200ms), 0);
  EXPECT_EQ(run_for(kRound), 1);
  EXPECT_TRUE(view[3].is_stalled);
}

TEST_F(StallDetectorTest, SlowServerWhoseOtherLinksAnswerHasTheUsualLinkTimeout) {
  view[3].relative_capacity = 0.5;
  view[1].heartbeat.peers = {{.server = 3, .record_count = 1}};
  view[0].heartbeat.peers = {{.server = 3}};
  EXPECT_EQ(run_for(400ms), 1);
}

TEST_F(StallDetectorTest, StalledLinkIsExcludedForTwiceAsLongEachTime) {
  for (const Duration duration : {2s, 4s, 8s}) {
    view[0].heartbeat.peers = {{.server = 3}};
    EXPECT_EQ(run_for(300ms), 0);
    EXPECT_EQ(run_for(kRound), 1);
    view[0].heartbeat.peers.clear();
    run_for(duration - kRound);
    EXPECT_EQ(view[3].unreachable_partners, std::vector<ServerId>{0});
    EXPECT_FALSE(view[3].is_stalled);
    run_for(kRound);
    EXPECT_FALSE(is_link_broken(view, 0, 3));
  }
}

TEST_F(StallDetectorTest, LinkToASlowServerHasALongerTimeout) {
  record_latency = 500ms;
  view[1].heartbeat.peers = {{.server = 3, .record_count = 1}};
  view[0].heartbeat.peers = {{.server = 3}};
  EXPECT_EQ(run_for(1900ms), 0);
  EXPECT_EQ(run_for(kRound), 1);
}

TEST_F(StallDetectorTest, StalledLinksToOneDomainCountAgainstTheirCommonEnd) {
  for (ServerId partner = 10; partner < 20; ++partner) {
    view[partner].failure_domain = view[partner + 10].failure_domain = "rack";
    view[3].heartbeat.peers.push_back({.server = partner});
    view[partner + 10].heartbeat.peers = {{.server = 4}};
  }
  view[0].heartbeat.peers = {{.server = 3, .record_count = 1}, {.server = 4, .record_count = 1}};
  EXPECT_EQ(run_for(500ms), 20);
  for (const ServerId server : {3, 4}) {
    EXPECT_FALSE(view[server].is_stalled);
    EXPECT_EQ(view[server].unreachable_partners.size(), 10);
  }
}

TEST_F(StallDetectorTest, SilenceOfARackMustLastFourRounds) {
  for (ServerId id = 0; id < 32; ++id) silent_servers.insert(id);
  EXPECT_EQ(run_for(300ms), 0);
  EXPECT_EQ(run_for(kRound), 32);
}

TEST_F(StallDetectorTest, VerySlowServerHasABackoffAfterItsFirstSilence) {
  view[3].is_slow = true;
  view[3].relative_capacity = 0.05;
  silent_servers = {3};
  EXPECT_EQ(run_for(kRound), 1);
  silent_servers.clear();
  run_for(options.min_exclusion_time - kRound);
  EXPECT_TRUE(view[3].is_stalled);
  run_for(3 * kRound);
  EXPECT_FALSE(view[3].is_stalled);
}

TEST_F(StallDetectorTest, SilenceOfMostServersEvictsNone) {
  for (ServerId id = 0; id <= view.size() / 2; ++id) silent_servers.insert(id);
  EXPECT_EQ(run_for(3s), 0);
}

TEST_F(StallDetectorTest, PacketLossEvictsAServerOnlyIfItLagsSoonAfterwards) {
  detector.record_packet_loss(3);
  EXPECT_EQ(run_for(3s), 0);
  view[0].heartbeat.peers = {{.server = 3}};
  detector.record_packet_loss(3);
  EXPECT_EQ(run_for(300ms), 0);
  EXPECT_EQ(run_for(kRound), 1);
  EXPECT_EQ(view[3].eviction_reason, "its link loses packets, and requests waited 400 ms for it");
}

TEST_F(StallDetectorTest, StallsThatMostLinksRecoverFromRaiseTheLinkTimeoutForAWhile) {
  const auto measure_timeout = [&](ServerId primary) {
    const TimePoint start_time = now;
    view[primary].heartbeat.peers = {{.server = static_cast<ServerId>(primary + 1)}};
    while (run_for(kRound) == 0 && now < start_time + 10s) continue;
    view[primary].heartbeat.peers.clear();
    return now - start_time;
  };
  for (const ServerId id : {0, 2, 4, 6}) {
    view[id].heartbeat.peers = {{.server = static_cast<ServerId>(id + 1)}};
  }
  EXPECT_EQ(run_for(300ms), 0);
  for (const ServerId id : {0, 2, 4, 6}) {
    view[id].heartbeat.peers[0].record_count = 1;
    view[id].heartbeat.peers[0].stall_time = {};
  }
  EXPECT_EQ(measure_timeout(10), 1300ms);
  run_for(8s);
  EXPECT_EQ(measure_timeout(12), 500ms);
}

TEST_F(StallDetectorTest, StalledLinksOfMostServersAreExcusedForOnlyTenSeconds) {
  for (ServerId server = 0; server < view.size(); ++server) {
    view[server].heartbeat.peers = {{.server = static_cast<ServerId>((server + 1) % view.size())}};
  }
  EXPECT_EQ(run_for(9900ms), 0);
  EXPECT_EQ(run_for(kRound), view.size());
}

TEST_F(StallDetectorTest, EarlierDelayExcusesAStalledLinkForOnlyTenSeconds) {
  record_latency = 30s;
  view[1].heartbeat.peers = {{.server = 3, .record_count = 1}};
  view[0].heartbeat.peers = {{.server = 3}};
  EXPECT_EQ(run_for(10s), 1);
}

TEST_F(StallDetectorTest, OtherEndLeavesIfAStallOutlastsItsExclusion) {
  view[0].heartbeat.peers = {{.server = 3}};
  run_for(1s);
  EXPECT_EQ(view[3].unreachable_partners, std::vector<ServerId>{0});
  run_for(2s);
  EXPECT_TRUE(view[3].unreachable_partners.empty());
  EXPECT_EQ(view[0].unreachable_partners, std::vector<ServerId>{3});
}

}  // namespace
}  // namespace ldfs
