// Asks servers to call each other, where waiting records do not show which server is at fault, and
// before an evicted server returns. It sends nothing while no link has stalled, no client uses a
// tunnel, no backfill is blocked and no server is evicted.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "manager/server_monitor.h"

namespace ldfs {

class LinkProber {
 public:
  struct Handlers {
    // ServerView::is_isolated has been set.
    absl::AnyInvocable<void(ServerId)> on_isolation;
    // `server` cannot reach the `source` of its backfill.
    absl::AnyInvocable<void(ServerId server, ServerId source)> on_broken_link;
  };

  LinkProber(Clock& clock, ServerMonitor& monitor, Duration timeout, Handlers handlers);

  // Call it once in each heartbeat round. Updates ServerView::is_isolated and
  // ServerView::probe_state.
  void start_probes(bool is_busy);

 private:
  struct ServerProgress {
    bool is_probing = false;
    bool is_measuring = false;
    size_t peer_offset = 0;
    TimePoint last_answer_time;   // To or from another server.
    TimePoint last_queue_time;    // When its records last took long to be acknowledged.
    TimePoint last_silence_time;  // Towards this manager.
  };

  enum class Verdict : uint8_t { kReachable, kUnknown, kUnreachable };

  void start_backfill_probes(ServerId server);
  std::set<ServerId> find_suspects() const;
  std::vector<ServerId> select_peers(ServerId server, std::string_view excluded_address) const;
  // Returns whether `target` has answered `caller`.
  Task<bool> probe_link(ServerId caller, ServerId target, bool is_large = false);
  Task<Verdict> probe_small_packets(ServerId server, std::vector<ServerId>& answered_peers);
  Task<Verdict> probe_large_packets(ServerId server, std::vector<ServerId> peers);
  Task<> sleep_until(TimePoint time);
  Task<> check_isolation(ServerId server);
  // Returns the time of a burst of large probes, or nothing if one of them fails.
  Task<std::optional<Duration>> measure_link(ServerId caller, ServerId target);
  // Returns whether `server` answers the bursts of `peer` about as fast as another server does.
  Task<bool> compare_links(ServerId peer, ServerId server);
  Task<> measure_evicted_server(ServerId server);
  Task<> check_backfill_link(ServerId server, ServerId source);

  Clock& clock_;
  ServerMonitor& monitor_;
  ClusterView& view_;
  Duration timeout_;
  Handlers handlers_;
  bool is_busy_ = false;
  std::vector<ServerProgress> progress_;  // Indexed by ServerId.
  std::set<std::pair<ServerId, ServerId>> probed_backfill_links_;
  TaskGroup tasks_;
};

}  // namespace ldfs
