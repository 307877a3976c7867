// Evicts servers and excludes links that hold up requests, long before a server counts as down.
// Each is judged against its peers, so a uniformly slow cluster loses none. The rules:
// 1. A silent server is evicted.
// 2. So is one that lags and completes a small part of its peers' work.
// 3. So is one that lags, and in which a probe has found packet loss.
// 4. A link or disk that stalls, while its servers otherwise keep up, is taken out of use.
// 5. During a bulk job, all of that waits until the fault has cost the job time, or has lasted.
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
  void adopt_evictions(ClusterView& view, std::span<const GroupEntry> groups, TimePoint now) {
    evictions_.adopt_evictions(view, groups, now);
  }
  // For rule 3. The result counts for a few seconds.
  void record_packet_loss(ServerId id);
  // Server `id` leaves the groups of `partner` for a while.
  void exclude_link(ClusterView& view, ServerId id, ServerId partner);

 private:
  // The period in which a condition has held, with only short interruptions.
  struct FaultPeriod {
    TimePoint start_time;
    TimePoint end_time = TimePoint::min();
  };

  struct History {
    BootId boot_id = 0;
    uint32_t silent_round_count = 0;
    // The longest silence, in rounds, after which it has lately answered again.
    uint32_t usual_silence = 0;
    TimePoint usual_silence_expiry;
    Duration idle_time{};           // For how long it has completed little despite its queue.
    Duration ended_idle_time{};     // A decaying maximum of those from which it has recovered.
    Duration evicted_stall_time{};  // It falls again while the server keeps up.
    TimePoint packet_loss_expiry = TimePoint::min();
    FaultPeriod lossy_period;
    std::map<ServerId, FaultPeriod> link_stall_periods;  // By backup.
    // The last round in which it kept up with its peers.
    TimePoint last_timely_round;
    // A stall counts only from here: before, the server was silent, or its groups were moving.
    TimePoint stall_base_time;
    std::map<ServerId, Exclusion> link_exclusions;  // By partner.
  };

  // For each server, the other ends of its stalled links.
  using StalledPartners = std::map<ServerId, std::vector<ServerId>>;

  void refresh_history(ServerView& server, History& history);
  // These four return the number of evictions.
  size_t evict_silent_servers(ClusterView& view, const LoadMeter& meter);
  size_t evict_stalled_disks(ClusterView& view, std::span<const LinkSample> links);
  size_t evict_slow_servers(ClusterView& view);
  size_t evict_lossy_servers(ClusterView& view);
  // Sets ServerView::has_lasting_stall.
  void measure_evicted_servers(ClusterView& view, const LoadMeter& meter);
  // Whether the queued work of a bulk job hides a fault that has lasted for `fault_time`.
  // `stall_time` is the part of that without any progress.
  bool is_fault_hidden(Duration fault_time, Duration stall_time = {}) const;
  // Records that the condition of `period` holds, and has for `lag`. Returns the period's length.
  Duration extend_period(FaultPeriod& period, Duration lag) const;
  Duration find_usual_idle_time() const;
  Duration get_server_lag(const ClusterView& view, ServerId id) const;
  // Returns `work_rate` as a fraction of what the peers of a server with `lag` complete.
  double compute_work_fraction(double work_rate, Duration lag) const;
  Duration get_timeout(double fraction) const;  // Of the failure timeout.
  Duration get_min_timeout(const ServerView& server) const;
  bool is_link_stalled(const ClusterView& view, const LinkSample& link) const;
  TimePoint get_exclusion_start(ServerId id, ServerId partner) const;
  StalledPartners find_stalled_links(const ClusterView& view, std::span<const LinkSample> samples);

  const ControlOptions& options_;
  Duration failure_timeout_;
  LagMeter lag_meter_;
  EvictionTable evictions_;
  TimePoint now_;
  Duration round_time_{};           // Since the previous round.
  std::vector<History> histories_;  // Indexed by ServerId.
};

}  // namespace ldfs
