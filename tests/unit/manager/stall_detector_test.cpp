#include "manager/stall_detector.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

struct StallDetectorTest : testing::Test {
  static constexpr Duration kTick = 20ms;

  // Every server but the silent ones answers each tick. Returns the number of new suspicions.
  size_t run_for(Duration duration) {
    size_t count = 0;
    for (const TimePoint end = now + duration; now < end;) {
      now += kTick;
      for (ServerId server = 0; server < view.size(); ++server) {
        if (silent_servers.contains(server)) continue;
        view[server].heartbeat_time = now;
        for (PeerReport& peer : view[server].heartbeat.peers) {
          if (peer.record_count == 0) peer.stall_time += kTick;
          if (peer.record_count != 0) ++peer.record_count;
        }
      }
      meter.add_reports(view, now);
      count += detector.update_suspicions(view, now, kTick);
    }
    return count;
  }

  void SetUp() override { view.back().heartbeat.waiting_client_count = 1; }

  ManagerOptions options;
  ClusterView view = make_view(256);
  std::set<ServerId> silent_servers;
  TimePoint now;
  LoadMeter meter{now};
  StallDetector detector{options, meter};
};

TEST_F(StallDetectorTest, SilentServerIsSuspectedOnlyIfARequestWaits) {
  view.back().heartbeat.waiting_client_count = 0;
  silent_servers = {3};
  EXPECT_EQ(run_for(500ms), 0);
  view[0].heartbeat.peers = {{.server = 3}};
  EXPECT_EQ(run_for(100ms), 1);
  EXPECT_TRUE(view[3].is_stalled);
}

TEST_F(StallDetectorTest, SilentServerThatAcknowledgesRecordsIsNotSuspected) {
  view[0].heartbeat.peers = {{.server = 3, .record_count = 1}};
  silent_servers = {3};
  EXPECT_EQ(run_for(900ms), 0);
}

TEST_F(StallDetectorTest, ManySilentServersOrStalledLinksCauseNoSuspicion) {
  for (ServerId server = 0; server < 9; ++server) {
    silent_servers.insert(server);
    view[100 + server].heartbeat.peers = {{.server = 200 + server}};
  }
  EXPECT_EQ(run_for(2s), 0);
}

TEST_F(StallDetectorTest, WrongSuspicionRaisesTheTimeoutForAWhile) {
  const auto pause_server = [&](ServerId server) {
    silent_servers = {server};
    const size_t count = run_for(300ms);
    silent_servers.clear();
    run_for(kTick);
    EXPECT_FALSE(view[server].is_stalled);
    return count;
  };
  EXPECT_EQ(pause_server(1), 1);
  EXPECT_EQ(pause_server(2), 0);
  run_for(30s);
  EXPECT_EQ(pause_server(3), 1);
}

TEST(CopyCountTest, HolderAndSubstituteTogetherAreOneCopy) {
  ClusterView view = make_view(3);
  GroupEntry group = make_group({0, 2});
  group.epoch = group.write_epoch = 3;
  group.holders = {1};
  set_report(view[0], group, true);
  set_report(view[1], group, false).missing_versions.insert({{2, 0}, {3, 0}});
  GroupReport& substitute = set_report(view[2], group, false);
  substitute.missing_versions.insert({{1, 0}, {2, 0}});
  EXPECT_EQ(count_copies(group, view, true), 2);

  substitute.is_unsynced = true;
  EXPECT_EQ(count_copies(group, view, true), 1);
  EXPECT_EQ(count_copies(group, view, false), 2);
  substitute.missing_versions.insert({{2, 0}, {2, 1}});
  EXPECT_EQ(count_copies(group, view, false), 1);
  view[0].is_stalled = true;
  EXPECT_EQ(count_copies(group, view, false), 0);
}

}  // namespace
}  // namespace ldfs
