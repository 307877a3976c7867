#pragma once

#include <functional>

#include "transport/connection.h"

namespace ldfs {

// Looks for a working connection to a server whose present one is silent or keeps failing. A new
// direct one escapes TCP's retransmission backoff, and a relayed one bypasses a broken link.
class ConnectionProber {
 public:
  enum class Path : uint8_t { kDirect, kRelayed };

  // The last connection that has answered.
  struct Candidate {
    std::shared_ptr<Connection> connection;
    Path path{};
  };

  struct Handlers {
    // May return null.
    absl::AnyInvocable<std::shared_ptr<Connection>(Path)> open_connection;
    // There is a new candidate. It may destroy the prober.
    std::function<void()> on_answer;
  };

  ConnectionProber(Clock& clock, Handlers handlers)
      : clock_(clock), handlers_(std::move(handlers)), relay_timer_(clock) {}
  ConnectionProber(const ConnectionProber&) = delete;
  ConnectionProber& operator=(const ConnectionProber&) = delete;

  // Call it for each liveness check that the server fails. It starts probes at growing intervals,
  // since the server may be overloaded.
  void handle_failed_check();
  // Ends the last direct probe, and starts another. It is a series of requests, which fails if one
  // of them waits for a retransmission.
  void probe_direct_link();
  // Whether the direct probe can still pass.
  bool is_in_series() const { return direct_probe_ && clock_.now() < series_deadline_; }
  // Replaces the relayed probe by `tunnel`, which saves the handshakes of a new one.
  void probe_relayed_link(std::shared_ptr<Connection> tunnel);
  // Whether no direct probe has connected for about as long as a server takes to count as down.
  bool has_failed_to_connect() const { return has_failed_to_connect_; }
  // Its connection is null if there is none.
  const Candidate& get_candidate() const { return candidate_; }
  void close_candidate();

 private:
  void start_probe(std::shared_ptr<Connection>& probe, Path path);
  void send_probe_request(std::shared_ptr<Connection>& probe, Path path);
  void continue_series(int remaining_count);
  void offer_candidate(std::shared_ptr<Connection> connection, Path path);

  Clock& clock_;
  Handlers handlers_;
  uint32_t check_count_ = 0;
  bool has_failed_to_connect_ = false;
  TimePoint series_deadline_;  // Of the unanswered request.
  std::shared_ptr<Connection> direct_probe_;
  std::shared_ptr<Connection> relayed_probe_;
  Candidate candidate_;
  Timer relay_timer_;  // Holds a relayed connection that has answered.
};

}  // namespace ldfs
