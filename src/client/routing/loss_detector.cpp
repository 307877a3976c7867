#include "client/routing/loss_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr std::chrono::duration<double> kStallMemory = 2s;
constexpr Duration kMaxStallTime = 500ms;
// A test needs this many recent stalls, and this many times as many as the average other host.
constexpr double kMinStallCount = 1.25;
constexpr double kStallRatio = 4;
constexpr size_t kConnectionCount = 4;
// Over half, because one busy event loop of a server stops up to half of the connections.
constexpr size_t kMinLossyCount = 3;
constexpr Duration kMinTestDuration = 700ms;
constexpr Duration kMaxTestDuration = 1500ms;
// The pause after a test that no connection has failed doubles within these limits.
constexpr Duration kMinTestInterval = 1s;
constexpr Duration kMaxTestInterval = 16s;

}  // namespace

void LossDetector::record_stall(ServerId server, const std::string& address, TimePoint start_time) {
  const TimePoint now = clock_.now();
  Host& host = hosts_[address];
  if (host.stall_time >= std::max(start_time, now - kMaxStallTime)) return;
  if (host.stall_time < now - kMaxTestInterval) host.test_interval = {};
  host.stall_count = count_recent_stalls(host) + 1;
  host.stall_time = now;
  if (!is_test_due(host)) return;
  hit_probe<"client.packet_loss_tested">();
  test_ = {server, address, now, {kConnectionCount, [this, server] {
                                    return handlers_.open_connection(server);
                                  }}};
  poll_test();
}

bool LossDetector::is_lossy(const std::string& address) const {
  const auto host = hosts_.find(address);
  return host != hosts_.end() && host->second.loss_time > clock_.now() - kResultLifetime;
}

double LossDetector::count_recent_stalls(const Host& host) const {
  if (host.stall_count == 0) return 0;
  return host.stall_count * std::exp((host.stall_time - clock_.now()) / kStallMemory);
}

bool LossDetector::is_test_due(const Host& host) {
  if (test_ || clock_.now() < host.next_test_time || host.stall_count < kMinStallCount)
    return false;
  double other_stall_count = -host.stall_count;
  for (const auto& [address, other] : hosts_) other_stall_count += count_recent_stalls(other);
  const auto other_host_count = static_cast<double>(handlers_.count_connected_hosts()) - 1;
  return other_host_count > 0 &&
         host.stall_count >= kStallRatio * other_stall_count / other_host_count;
}

void LossDetector::poll_test() {
  const TimePoint now = clock_.now();
  Test& test = test_.value();
  if (!test.tunnel) {
    test.tunnel = handlers_.open_tunnel(test.server);
    if (test.tunnel) test.race.add_uncounted_connection(test.tunnel, now);
  }
  const size_t overtaken_count = test.race.poll_connections(now);
  const bool is_clean =
      overtaken_count == 0 && test.race.count_established_connections() == kConnectionCount;
  if (overtaken_count < kMinLossyCount &&
      now < test.start_time + (is_clean ? kMinTestDuration : kMaxTestDuration)) {
    timer_.start(KeepaliveRace::kPollInterval, [this] { poll_test(); });
    return;
  }
  Host& host = hosts_[test.address];
  host.test_interval =
      is_clean ? std::clamp(2 * host.test_interval, kMinTestInterval, kMaxTestInterval) : 0s;
  host.next_test_time = now + host.test_interval;
  const ServerId server = test.server;
  std::shared_ptr<Connection> tunnel = std::move(test.tunnel);
  test_.reset();
  if (overtaken_count < kMinLossyCount) return;
  hit_probe<"client.packet_loss_found">();
  host.loss_time = now;
  handlers_.on_loss(server, std::move(tunnel));
}

}  // namespace ldfs
