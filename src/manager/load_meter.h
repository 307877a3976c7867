// Derives each server's replication latency and queue from the primaries' reports.
#pragma once

#include <map>

#include "manager/cluster_view.h"

namespace ldfs {

struct LoadSample {
  Duration latency{};
  // What the latency would be without a queue beyond the server's share.
  Duration reference_latency{};
  Duration total_latency{};  // The sum over the records to and from the server.
};

// An interval that has enough records to compare the servers.
struct LoadWindow {
  // Indexed by ServerId. Empty for a server with too few records.
  std::vector<std::optional<LoadSample>> samples;
  double records_per_second = 0;
  double mean_queue_length = 0;  // The unacknowledged records of all servers.
};

class LoadMeter {
 public:
  explicit LoadMeter(TimePoint now) : window_start_(now) {}

  // Takes the latest heartbeats. Returns the window that they complete, if any.
  std::optional<LoadWindow> add_reports(const ClusterView& view, TimePoint now);

  // When `server` last acknowledged a record as a backup.
  TimePoint get_progress_time(ServerId server) const { return servers_[server].progress_time; }
  // Until then, the latency of `server` is the effect of one pause, and not of its load.
  TimePoint get_recovery_time(ServerId server) const { return servers_[server].recovery_time; }
  // A moving average of the samples.
  Duration get_latency(ServerId server) const { return servers_[server].latency; }
  // When clients last wrote, read or waited for a route.
  TimePoint get_activity_time() const { return activity_time_; }
  // Of the last window that had records.
  Duration get_median_latency() const { return median_latency_; }

 private:
  struct Link {
    std::optional<PeerReport> last_report;
    // In the current window.
    uint64_t record_count = 0;
    Duration total_latency{};
  };

  struct MeteredServer {
    std::map<ServerId, Link> links;  // By backup.
    uint64_t read_bytes = 0;
    Duration latency{};
    TimePoint progress_time = TimePoint::min();
    TimePoint heartbeat_time = TimePoint::min();  // The last one before its last pause.
    TimePoint recovery_time = TimePoint::min();
  };

  static void detect_pause(MeteredServer& server, TimePoint heartbeat_time, TimePoint now);
  LoadWindow end_window(TimePoint now);
  void update_latencies(LoadWindow& window, Duration duration);

  std::vector<MeteredServer> servers_;  // Indexed by ServerId.
  TimePoint window_start_;
  uint64_t window_record_count_ = 0;
  TimePoint activity_time_ = TimePoint::min();
  Duration median_latency_{};
  Duration mean_latency_{};  // A moving average over all servers.
};

}  // namespace ldfs
