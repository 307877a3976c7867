// Evicts servers and excludes links that hold up requests, long before a server counts as down.
// Apart from silence, each is judged against its peers, so a uniformly slow cluster loses none.
#pragma once

#include <map>

#include "control/control_options.h"
#include "control/eviction_table.h"
#include "control/lag_meter.h"

namespace ldfs {

// Only the delay of most servers' records excuses a link that has had no answer for this long.
inline constexpr int kMaxStallFailureTimeouts = 10;

struct Suspicions {
  size_t server_count = 0;
  size_t link_count = 0;
};

class StallDetector {
 public:
  StallDetector(const ControlOptions& options, uint32_t replicas, Duration failure_timeout)
      : options_(options), failure_timeout_(failure_timeout), evictions_(options, replicas) {}

  // Call it once in each heartbeat round, after the meter. Updates the evictions and
  // ServerView::unreachable_partners, and counts the new suspicions.
  Suspicions update_suspicions(ClusterView& view, const LoadMeter& meter, TimePoint now);
  // Server `id` leaves the groups of `partner` for a while.
  void exclude_link(ClusterView& view, ServerId id, ServerId partner);

 private:
  struct History {
    BootId boot_id = 0;
    uint32_t silent_round_count = 0;
    // The longest silence, in rounds, after which it has lately answered again.
    uint32_t usual_silence = 0;
    TimePoint usual_silence_expiry;
    // Until then, its silence adds little to the time for which clients wait anyway.
    TimePoint earliest_suspicion_time;
    // The last round in which it kept up with its peers.
    TimePoint last_timely_round;
    // A stall counts only from here: before, the server was silent, or its groups were moving.
    TimePoint stall_base_time;
    // Both are by partner.
    std::map<ServerId, TimePoint> last_stall_times;
    std::map<ServerId, Exclusion> link_exclusions;
  };

  // For each server, the other ends of its stalled links.
  using StalledPartners = std::map<ServerId, std::vector<ServerId>>;

  void refresh_history(ServerView& server, History& history, const LoadSample& sample,
                       Duration client_delay);
  // These three return the number of evictions.
  size_t evict_silent_servers(ClusterView& view, std::span<const LoadSample> samples);
  size_t evict_slow_servers(ClusterView& view, std::span<const LinkSample> links);
  size_t evict_lossy_servers(ClusterView& view, std::span<const LinkSample> links);
  bool is_silent(const ClusterView& view, ServerId id, const LoadSample& sample) const;
  Duration get_server_lag(const ClusterView& view, ServerId id) const;
  bool has_lasting_lag(const ClusterView& view, ServerId id) const;
  double compute_work_fraction(const ClusterView& view, ServerId id) const;
  Duration get_timeout(double fraction) const;  // Of the failure timeout.
  Duration get_min_timeout(const ServerView& server) const;
  bool is_link_stalled(const ClusterView& view, const LinkSample& link) const;
  TimePoint get_exclusion_start(ServerId id, ServerId partner) const;
  StalledPartners find_stalled_links(const ClusterView& view,
                                     std::span<const LinkSample> samples) const;

  const ControlOptions& options_;
  Duration failure_timeout_;
  LagMeter lag_meter_;
  EvictionTable evictions_;
  TimePoint now_;
  TimePoint overload_end_ = TimePoint::min();  // Nothing is suspected until then.
  bool are_hosts_noisy_ = false;
  std::vector<History> histories_;  // Indexed by ServerId.
};

}  // namespace ldfs
