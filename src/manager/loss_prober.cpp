#include "manager/loss_prober.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include "common/probe.h"
#include "transport/keepalive_race.h"

namespace ldfs {
namespace {

// TCP's shortest retransmission timeout. A suspect has left a request waiting for that long.
constexpr Duration kMinStallTime = 200ms;
constexpr size_t kMaxSuspectCount = 2;
constexpr size_t kConnectionCount = 8;
constexpr Duration kProbeDuration = 700ms;
// Heavy loss stops most connections at their first packet for a second, and the rest soon after.
// From this time on, a server on which under half have connected gets a further one in each poll.
constexpr Duration kMaxHandshakeTime = 180ms;
// Over half, because one busy event loop of a server stops up to half of the connections.
constexpr size_t kMinLossyCount = 5;
// A suspect must have this many more than the reference server.
constexpr size_t kMinExcessCount = 4;
// A suspect with at most this many is skipped for a while.
constexpr size_t kMaxHealthyCount = 1;
constexpr Duration kHealthyProbeInterval = 1s;

struct ServerStalls {
  Duration total_time{};
  ServerId server = 0;
};

// Returns the stalls of the healthy servers' links and heartbeats, the longest total first.
std::vector<ServerStalls> list_stalls(const ClusterView& view, const LoadMeter& meter,
                                      TimePoint now) {
  std::vector<ServerStalls> stalls(view.size());
  const auto add_stall = [&](ServerId server, Duration stall_time) {
    if (stall_time >= kMinStallTime) stalls[server].total_time += stall_time;
  };
  for (const LinkSample& link : meter.get_link_samples()) {
    if (link.primary == link.backup || !view[link.primary].is_healthy() ||
        !view[link.backup].is_healthy()) {
      continue;
    }
    for (const ServerId server : {link.primary, link.backup}) add_stall(server, link.stall_time);
  }
  for (ServerId server = 0; server < view.size(); ++server) {
    stalls[server].server = server;
    add_stall(server, now - view[server].heartbeat_time);
  }
  std::erase_if(stalls,
                [&](const ServerStalls& entry) { return !view[entry.server].is_healthy(); });
  std::ranges::sort(stalls, std::greater(), [](const ServerStalls& entry) {
    return std::pair(entry.total_time, entry.server);
  });
  return stalls;
}

}  // namespace

void LossProber::start_probes() {
  if (!task_.empty()) return;
  const ClusterView& view = monitor_.get_view();
  next_probe_times_.resize(view.size(), TimePoint::min());
  const std::vector<ServerStalls> stalls = list_stalls(view, monitor_.get_meter(), clock_.now());
  std::vector<ServerId> suspects;
  for (const ServerStalls& entry : stalls) {
    if (suspects.size() < kMaxSuspectCount && entry.total_time > 0s &&
        entry.total_time >= 2 * stalls[stalls.size() / 2].total_time &&
        clock_.now() >= next_probe_times_[entry.server]) {
      suspects.push_back(entry.server);
    }
  }
  if (!suspects.empty()) task_.spawn(probe_servers(std::move(suspects), stalls.back().server));
}

// The reference shows the loss that congestion or this manager's own link causes.
Task<> LossProber::probe_servers(std::vector<ServerId> suspects, ServerId reference) {
  const TimePoint start_time = clock_.now();
  const TimePoint end_time = start_time + kProbeDuration;
  const auto make_race = [this](ServerId server) {
    return KeepaliveRace(kConnectionCount,
                         [this, server] { return monitor_.open_connection(server); });
  };
  const auto poll_race = [&](KeepaliveRace& race, ServerId server, TimePoint now) {
    const size_t overtaken_count = race.poll_connections(now);
    if (now >= start_time + kMaxHandshakeTime && overtaken_count < kMinLossyCount &&
        2 * race.count_established_connections() < kConnectionCount) {
      race.add_uncounted_connection(monitor_.open_connection(server), now);
    }
    return overtaken_count;
  };
  KeepaliveRace reference_race = make_race(reference);
  std::vector<KeepaliveRace> races;
  races.reserve(suspects.size());
  for (const ServerId server : suspects) races.push_back(make_race(server));
  for (bool is_finished = false; !is_finished;) {
    co_await sleep_for(clock_, KeepaliveRace::kPollInterval);
    const TimePoint now = clock_.now();
    const size_t min_lossy_count =
        std::max(kMinLossyCount, poll_race(reference_race, reference, now) + kMinExcessCount);
    is_finished = now >= end_time;
    for (size_t index = 0; index < races.size(); ++index) {
      const size_t overtaken_count = poll_race(races[index], suspects[index], now);
      if (overtaken_count >= min_lossy_count) {
        hit_probe<"manager.packet_loss_found">();
        on_loss_(suspects[index]);
        is_finished = true;
      }
      if (overtaken_count >= min_lossy_count ||
          (now >= end_time && overtaken_count <= kMaxHealthyCount)) {
        next_probe_times_[suspects[index]] = now + kHealthyProbeInterval;
      }
    }
  }
}

}  // namespace ldfs
