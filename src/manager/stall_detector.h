// Suspects servers and links that hold up requests, long before a server counts as down.
#pragma once

#include <map>

#include "manager/load_meter.h"
#include "manager/manager_options.h"

namespace ldfs {

// A primary that waits for a backup, or for its own disk if both are the same server.
struct StalledLink {
  ServerId primary = 0;
  ServerId backup = 0;
  Duration stall_time{};
};

class StallDetector {
 public:
  StallDetector(const ManagerOptions& options, const LoadMeter& meter)
      : options_(options), meter_(meter) {}

  // Updates ServerView::is_stalled and ServerView::unreachable_partners, and returns the number of
  // new suspicions. A server without a heartbeat since the last call has been silent for
  // `poll_interval` longer, so that a pause of the manager does not count against it.
  size_t update_suspicions(ClusterView& view, TimePoint now, Duration poll_interval);

 private:
  // Only a retry shows whether a link or a disk works again, so the duration doubles each time.
  struct Exclusion {
    Duration duration{};
    TimePoint end_time = TimePoint::min();
  };

  struct History {
    BootId boot_id = 0;
    TimePoint heartbeat_time;
    Duration silence{};
    bool is_suspected_for_silence = false;
    // A stall counts only from here: before, the server was silent, or its groups were moving.
    TimePoint stall_base_time;
    TimePoint suspicion_time = TimePoint::min();
    Exclusion exclusion;
    std::map<ServerId, Exclusion> link_exclusions;  // By partner.
  };

  void refresh_history(ServerView& server, History& history, Duration poll_interval);
  std::vector<StalledLink> list_stalled_links(const ClusterView& view, Duration min_time) const;
  size_t suspect_silent_servers(ClusterView& view);
  size_t suspect_stalled_links(ClusterView& view);
  void suspect_server_or_links(ClusterView& view, ServerId id, std::span<const StalledLink> links);
  void start_exclusion(Exclusion& exclusion) const;
  bool can_suspect_another(const ClusterView& view) const;
  Duration get_silence_timeout() const;
  Duration get_link_timeout() const;

  const ManagerOptions& options_;
  const LoadMeter& meter_;
  TimePoint now_;
  std::vector<History> histories_;  // Indexed by ServerId.
  // The longest recent silence of a suspected server that then answered before it was down. It
  // is kept while such pauses recur.
  Duration wrongly_suspected_silence_{};
  TimePoint last_pause_time_ = TimePoint::min();
};

}  // namespace ldfs
