#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "transport/keepalive_race.h"

namespace ldfs {

// Finds the hosts whose links to this client lose packets. A host that stalls far more often than
// the others gets a KeepaliveRace against a tunnel, one host at a time. The tunnel waits in the
// same queues of both hosts, so it overtakes the direct connections only if their path is at fault.
class LossDetector {
 public:
  // TCP's shortest retransmission timeout.
  static constexpr Duration kMinStallTime = 200ms;

  // For which found loss counts.
  static constexpr Duration kResultLifetime = 1s;

  struct Handlers {
    absl::AnyInvocable<std::shared_ptr<Connection>(ServerId)> open_connection;
    // Returns null if no server can relay.
    absl::AnyInvocable<std::shared_ptr<Connection>(ServerId)> open_tunnel;
    absl::AnyInvocable<size_t()> count_connected_hosts;
    // is_lossy() has become true for the server's host. `tunnel` is the last result of open_tunnel.
    absl::AnyInvocable<void(ServerId, std::shared_ptr<Connection> tunnel)> on_loss;
  };

  LossDetector(Clock& clock, Handlers handlers)
      : clock_(clock), handlers_(std::move(handlers)), timer_(clock) {}
  LossDetector(const LossDetector&) = delete;
  LossDetector& operator=(const LossDetector&) = delete;

  // The connection to `server` at `address` has delivered nothing since `start_time`, although it
  // was expected to. Calls for one stall count once, and once more for each further 500 ms.
  void record_stall(ServerId server, const std::string& address, TimePoint start_time);
  // Whether a test has found loss within kResultLifetime.
  bool is_lossy(const std::string& address) const;

 private:
  struct Host {
    double stall_count = 0;  // At `stall_time`. Each stall counts less as it ages.
    TimePoint stall_time = TimePoint::min();
    TimePoint next_test_time = TimePoint::min();
    Duration test_interval{};
    TimePoint loss_time = TimePoint::min();
  };

  struct Test {
    ServerId server = 0;
    std::string address;
    TimePoint start_time;
    KeepaliveRace race;
    std::shared_ptr<Connection> tunnel;
  };

  double count_recent_stalls(const Host& host) const;
  bool is_test_due(const Host& host);
  void poll_test();

  Clock& clock_;
  Handlers handlers_;
  std::map<std::string, Host> hosts_;  // By address, from their first stall on.
  std::optional<Test> test_;
  Timer timer_;
};

}  // namespace ldfs
