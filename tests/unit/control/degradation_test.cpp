// The StallDetector's verdicts on a cluster in which every server is a primary of every other.

#include <gtest/gtest.h>

#include <functional>
#include <ostream>
#include <string>
#include <vector>

#include "control/stall_detector.h"
#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

constexpr ServerId kServerCount = 12;
constexpr ServerId kRackCount = 4;
constexpr Duration kRound = 100ms;

struct LinkState {
  double work_fraction = 1;  // With 0, the link stalls.
  Duration latency = 20ms;
};

constexpr LinkState kStalled{.work_fraction = 0};
constexpr LinkState kIdle{.work_fraction = 0, .latency = 0s};

struct Link {
  ServerId primary = 0;
  ServerId backup = 0;
  uint32_t round = 0;  // Since the start of the fault.

  bool has_end(ServerId server) const { return primary == server || backup == server; }
  bool has_rack(ServerId rack) const {
    return primary % kRackCount == rack || backup % kRackCount == rack;
  }
};

struct Degradation {
  std::string name;
  std::function<LinkState(Link)> get_state;
  std::vector<ServerId> evicted_servers;
  size_t excluded_link_count = 0;

  friend std::ostream& operator<<(std::ostream& stream, const Degradation& degradation) {
    return stream << degradation.name;
  }
};

// The others are idle enough to answer at once, and complete no more than the slow server does.
std::function<LinkState(Link)> make_bottleneck(double work_fraction) {
  return [=](Link link) { return LinkState{work_fraction, link.has_end(0) ? 900ms : 2ms}; };
}

std::vector<Degradation> list_degradations() {
  return {
      {"None", [](Link) { return LinkState{}; }},
      {"ServerAtATwentieth", make_bottleneck(0.05), {0}},
      {"ServerAtAQuarter", make_bottleneck(0.25)},
      {"ServerWithoutAnswers",
       [](Link link) { return link.has_end(0) ? kStalled : LinkState{}; },
       {0}},
      {"SlowServerAmongQueuedPeers",
       [](Link link) { return link.has_end(0) ? LinkState{0.05, 900ms} : LinkState{1, 300ms}; },
       {0}},
      {"LinksOfAServerStallInTurn",
       [](Link link) {
         return link.primary == 0 && link.backup == link.round / 5 + 1 ? kStalled : LinkState{};
       },
       {},
       3},
      {"AllServersAreSlow", [](Link) { return LinkState{0.01, 3s}; }},
      {"AllLinksStall", [](Link) { return kStalled; }},
      {"OneLinkStalls",
       [](Link link) { return link.has_end(0) && link.has_end(1) ? kStalled : LinkState{}; },
       {},
       1},
      {"OneLinkIsSlow",
       [](Link link) {
         return link.has_end(0) && link.has_end(1) ? LinkState{0.1, 900ms} : LinkState{};
       },
       {},
       1},
      {"OneLinkIsSlowAndTheOthersAreIdle",
       [](Link link) {
         return link.has_end(0) && link.has_end(1) ? LinkState{0.35, 900ms} : kIdle;
       },
       {},
       1},
      {"OneLinkIsInDemand",
       [](Link link) {
         return link.has_end(0) && link.has_end(1) ? LinkState{2, 900ms} : LinkState{};
       }},
      {"LinksBetweenTwoRacksStall",
       [](Link link) { return link.has_rack(0) && link.has_rack(1) ? kStalled : LinkState{}; },
       {},
       9},
      {"LinksOfOneRackStall",
       [](Link link) { return link.has_rack(0) ? kStalled : LinkState{}; },
       {0, 4, 8}},
  };
}

class DegradationTest : public testing::TestWithParam<Degradation> {
 protected:
  DegradationTest() {
    for (ServerId id = 0; id < kServerCount; ++id) {
      view_[id].failure_domain = std::to_string(id % kRackCount);
      for (ServerId backup = 0; backup < kServerCount; ++backup) {
        if (backup % kRackCount == id % kRackCount) continue;
        view_[id].heartbeat.peers.push_back({.server = backup});
      }
    }
  }

  // A link has no records once it is excluded, or one of its servers is evicted.
  void run_rounds(uint32_t round_count, const std::function<LinkState(Link)>& get_state) {
    for (uint32_t round = 0; round < round_count; ++round) {
      now_ += kRound;
      for (ServerId id = 0; id < kServerCount; ++id) {
        view_[id].heartbeat.report_time = now_.time_since_epoch();
        for (PeerReport& peer : view_[id].heartbeat.peers) {
          if (view_[id].is_stalled || view_[peer.server].is_stalled ||
              is_link_broken(view_, id, peer.server)) {
            peer.stall_time = {};
          } else {
            advance_report(peer, get_state({id, peer.server, round}));
          }
        }
      }
      meter_.add_reports(view_);
      excluded_link_count_ += detector_.update_suspicions(view_, meter_, now_).link_count;
    }
  }

  static void advance_report(PeerReport& peer, LinkState state) {
    peer.stall_time = state.work_fraction == 0 ? peer.stall_time + kRound : 1ms;
    if (state.latency == 0s) peer.stall_time = {};
    if (state.work_fraction == 0) return;
    ++peer.record_count;
    peer.byte_count += static_cast<uint64_t>(state.work_fraction * kMiB);
    peer.total_latency += state.latency;
  }

  ControlOptions options_;
  ClusterView view_ = make_view(kServerCount);
  TimePoint now_;
  LoadMeter meter_;
  StallDetector detector_{options_, 2, 1s};
  size_t excluded_link_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, DegradationTest, testing::ValuesIn(list_degradations()),
                         testing::PrintToStringParamName());

TEST_P(DegradationTest, OnlyThePartAtFaultIsTakenOutOfUse) {
  run_rounds(20, [](Link) { return LinkState{}; });
  run_rounds(20, GetParam().get_state);
  std::vector<ServerId> evicted_servers;
  for (ServerId id = 0; id < kServerCount; ++id) {
    if (view_[id].is_stalled) evicted_servers.push_back(id);
  }
  EXPECT_EQ(evicted_servers, GetParam().evicted_servers);
  EXPECT_EQ(excluded_link_count_, GetParam().excluded_link_count);
}

// Healthy servers on saturated links have a few such stalls, so they cause no eviction.
TEST_F(DegradationTest, ServerWhoseLinksStallInTurnLosesEachOfThem) {
  run_rounds(20, [](Link) { return LinkState{}; });
  for (const PeerReport& peer : view_[0].heartbeat.peers) {
    run_rounds(10, [&](Link link) {
      return link.primary == 0 && link.backup == peer.server ? kStalled : LinkState{};
    });
    EXPECT_TRUE(view_[0].is_stalled || is_link_broken(view_, 0, peer.server)) << peer.server;
  }
  for (ServerId id = 1; id < kServerCount; ++id) {
    EXPECT_FALSE(view_[id].is_stalled) << id;
    for (const ServerId partner : view_[id].unreachable_partners) EXPECT_EQ(partner, 0) << id;
  }
}

}  // namespace
}  // namespace ldfs
