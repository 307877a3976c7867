// Suspects servers and links that hold up requests, long before a server counts as down. Each
// timeout depends on the present load, and on the history of only the server or link in question.
#pragma once

#include <map>

#include "control/control_options.h"
#include "control/load_meter.h"

namespace ldfs {

// No overload and no earlier delay excuses a link that has had no answer for this long.
inline constexpr int kMaxStallFailureTimeouts = 10;

struct Suspicions {
  size_t server_count = 0;
  size_t link_count = 0;
};

class StallDetector {
 public:
  StallDetector(const ControlOptions& options, uint32_t replicas, Duration failure_timeout)
      : options_(options), replicas_(replicas), failure_timeout_(failure_timeout) {}

  // Call it once in each heartbeat round, after the meter. Updates ServerView::is_stalled and
  // ServerView::unreachable_partners, and counts the new suspicions.
  Suspicions update_suspicions(ClusterView& view, const LoadMeter& meter, TimePoint now);
  // Server `id` leaves the groups of `partner` for a while.
  void exclude_link(ClusterView& view, ServerId id, ServerId partner);

 private:
  // Only a retry shows whether a link or a disk works again, so the duration doubles each time.
  struct Exclusion {
    Duration duration{};
    TimePoint end_time = TimePoint::min();
  };

  struct History {
    BootId boot_id = 0;
    uint32_t silent_round_count = 0;
    // The longest silence, in rounds, after which it has lately answered again.
    uint32_t usual_silence = 0;
    TimePoint usual_silence_expiry;
    // Until then, its silence adds little to the time for which clients wait anyway.
    TimePoint earliest_suspicion_time;
    bool is_suspected_for_silence = false;
    Duration recent_delay{};  // A decaying maximum of LoadSample::delay.
    bool has_delay = false;   // Some record was acknowledged in this round.
    // Several of its links wait, and none has a record acknowledged in this round.
    bool is_blocked = false;
    // A stall counts only from here: before, the server was silent, or its groups were moving.
    TimePoint stall_base_time;
    Exclusion exclusion;
    std::map<ServerId, Exclusion> link_exclusions;  // By partner.
  };

  // For each server, the other ends of its stalled links, and itself if its disk has stalled.
  using StalledPartners = std::map<ServerId, std::vector<ServerId>>;

  void refresh_history(ServerView& server, History& history, const LoadSample& sample,
                       Duration client_delay);
  void mark_blocked_servers(const ClusterView& view, std::span<const LoadSample> samples);
  bool is_silent(const ClusterView& view, ServerId id, const LoadSample& sample) const;
  Duration get_link_timeout(const ServerView& server, const History& history, bool is_disk) const;
  bool is_link_stalled(const ClusterView& view, ServerId primary, const PeerReport& peer) const;
  TimePoint get_exclusion_start(ServerId id, ServerId partner) const;
  StalledPartners find_stalled_links(const ClusterView& view, Duration min_stall_time) const;
  static bool is_overload(const ClusterView& view, const StalledPartners& stalled);
  void exclude_disk(ServerView& server, History& history) const;
  void start_exclusion(Exclusion& exclusion) const;
  bool can_suspect_another(const ClusterView& view) const;

  const ControlOptions& options_;
  uint32_t replicas_;
  Duration failure_timeout_;
  TimePoint now_;
  TimePoint overload_end_ = TimePoint::min();  // Nothing is suspected until then.
  bool are_hosts_noisy_ = false;
  std::vector<History> histories_;  // Indexed by ServerId.
};

}  // namespace ldfs
