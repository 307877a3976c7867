// Compares each server with its peers: by how long its links make records wait, and by the work
// that it completes.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "control/load_meter.h"

namespace ldfs {

// A link's lag is the latency of its last records, or its present stall time if that is longer.
struct ServerLag {
  // The lag that most of its links have, to most failure domains. So the fault of one partner or
  // of one other domain does not count. It is 0 while too few of its links have been used.
  Duration lag{};
  // The longest lag among its links that have work, or the age of its last heartbeat.
  Duration active_lag{};
  // A decaying maximum of the stall time of its disk, which only a primary reports.
  Duration recent_disk_stall_time{};
  // A decaying maximum of LoadSample::delay, which only acknowledged records set.
  Duration recent_delay{};
  // Its completed bytes in a second, over the last kWorkWindow and over the last half of it.
  double work_rate = 0;
  double recent_work_rate = 0;
};

inline constexpr Duration kWorkWindow = 600ms;

class LagMeter {
 public:
  // Call it once in each heartbeat round, after `meter`. Links of unhealthy servers are forgotten.
  void add_samples(const ClusterView& view, const LoadMeter& meter, TimePoint now);

  const ServerLag& get_lag(ServerId server) const { return lags_[server]; }
  // Returns the median lag of the links of `server`, except that to `partner`.
  Duration find_other_lag(ServerId server, ServerId partner) const;
  // The medians over the healthy servers: of the longest of `lag`, `recent_delay` and the stall
  // time of the disk, and of `recent_delay` alone.
  Duration get_median_lag() const { return median_lag_; }
  Duration get_median_delay() const { return median_delay_; }
  // The longest stall from which the median link has lately recovered. It is 0 in a quiet cluster,
  // and a retransmission timeout or two on saturated links or hosts.
  Duration get_usual_stall_time() const { return usual_stall_time_; }
  // The median `work_rate` of the healthy servers, now and at its highest.
  double get_median_rate() const { return median_rate_; }
  double get_peak_median_rate() const { return peak_median_rate_; }
  // The highest that the median has lately been for a second or two. Bursts of acknowledgements
  // raise the peak to twice that.
  double get_sustained_median_rate() const { return sustained_median_rate_; }
  // Returns the time that the median server has lost since `start_time`, against its highest
  // smoothed rate since then.
  Duration compute_lost_time(TimePoint start_time) const;
  // For how long clients have had bulk pieces queued for some server, with pauses of a few seconds
  // at most. It is 0 without such a job.
  Duration get_bulk_job_age() const { return bulk_job_age_; }
  // Returns the work of `link` as a fraction of the average link's at the sustained median rate.
  double get_work_fraction(const LinkSample& link) const;
  // Returns the latency of the last records of `link`, or 0 if it has been idle since.
  Duration get_active_latency(const LinkSample& link) const;

 private:
  struct Direction {
    Duration latency{};
    Duration active_latency{};  // The same, or 0 if the link has been idle since.
    Duration lag{};
    Duration stall_time{};
    Duration ended_stall_time{};  // A maximum that decays from `sample_time` on.
    TimePoint sample_time;
    double work_rate = 0;  // A mean that decays over kWorkWindow.

    void add_sample(const LinkSample& sample, TimePoint now);
  };

  struct WorkTotals {
    TimePoint time;
    std::vector<uint64_t> completed_bytes;  // Indexed by ServerId.
  };

  struct RateSample {
    TimePoint time;
    double recent_rate = 0;  // The median ServerLag::recent_work_rate.
    double smoothed_rate = 0;
  };

  void update_links(const ClusterView& view, std::span<const LinkSample> samples, TimePoint now);
  void update_server_lags(const ClusterView& view);
  void update_work(const ClusterView& view, std::span<const LoadSample> samples, TimePoint now);
  void update_bulk_job_age(std::span<const LoadSample> samples, TimePoint now);
  void update_medians(const ClusterView& view, TimePoint now);

  // The lower ServerId is first in the key, and is the primary of the first direction.
  absl::btree_map<std::pair<ServerId, ServerId>, std::array<Direction, 2>> links_;
  std::vector<ServerLag> lags_;  // Indexed by ServerId.
  std::deque<WorkTotals> work_totals_;
  std::deque<RateSample> rate_samples_;
  TimePoint backlog_start_time_;
  TimePoint backlog_expiry_ = TimePoint::min();
  Duration bulk_job_age_{};
  double median_rate_ = 0;
  double peak_median_rate_ = 0;
  double smoothed_median_rate_ = 0;
  double sustained_median_rate_ = 0;
  Duration median_lag_{};
  Duration median_delay_{};
  Duration usual_stall_time_{};
};

}  // namespace ldfs
