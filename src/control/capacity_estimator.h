// Estimates the rate that each server can sustain. A server with a queue works at that rate. Of one
// without, only a lower bound is known. Every manager runs an estimator, so the estimates outlast a
// change of leader, as well as an idle period.
#pragma once

#include "control/backlog_meter.h"
#include "control/control_options.h"
#include "control/load_meter.h"

namespace ldfs {

// Rates are those of LoadSample.
struct CapacityEstimate {
  // Its highest rate during or since its last saturation.
  double proven_rate = 0;
  // At least `proven_rate`: what its short queue suggests.
  double optimistic_rate = 0;
  // The part of `optimistic_rate` that is left for its roles while it works off a long backlog.
  double backlog_factor = 1;
  bool was_saturated = false;  // Ever, so that `proven_rate` is more than a lower bound.
  bool is_saturated = false;
};

class CapacityEstimator {
 public:
  explicit CapacityEstimator(const ControlOptions& options) : options_(options) {}

  // Call it once in each heartbeat round. `samples` is indexed by ServerId.
  void add_samples(std::span<const LoadSample> samples, TimePoint now);
  // Ignores `server` until its queue has drained of the roles that it is about to lose. It does not
  // acknowledge those records, so its rate would look too low.
  void suspend_measurement(ServerId server);

  // Indexed by ServerId.
  std::span<const CapacityEstimate> get_estimates() const { return estimates_; }
  // The optimistic rate of all servers together. Each server's own includes its best moment, so
  // their sum is too high.
  double get_cluster_rate() const { return cluster_rate_; }

 private:
  struct History {
    double mean_rate = 0;
    double mean_weight = 0;       // The rounds that `mean_rate` covers.
    Duration link_delay{};        // With the margin.
    Duration delay{};             // With the backlog too.
    int pending_round_count = 0;  // Since the last sample.
    int queued_sample_count = 0;  // Consecutive ones with a long queue.
    int queued_round_count = 0;   // From the first of those.
    double peak_rate = 0;         // A decaying maximum of `mean_rate` over those.
    double sustained_rate = 0;    // A mean over about ten rounds.
    bool is_equal = false;        // It keeps up with peers that have queues too.
    BacklogMeter backlog;
    int excess_round_count = 0;  // Consecutive ones in which its backlog was far above the median.
    TimePoint resume_time;
    // Since it was last saturated, counting only the time in which another server was.
    Duration unsaturated_time{};
  };

  // Returns the delay from which a queue counts as long.
  Duration compute_max_delay(std::span<const LoadSample> samples, Duration History::* field) const;
  void mark_equal_servers(std::span<const LoadSample> samples);
  // These two find the saturated servers: the first under short calls, the second under long lists.
  void measure_link_queue(ServerId server, const LoadSample& sample, bool has_slow_links,
                          bool has_long_queue);
  void measure_backlogs(std::span<const LoadSample> samples);
  void record_saturation(ServerId server, double rate);
  void update_optimistic_rates(std::span<const LoadSample> samples, Duration elapsed);

  const ControlOptions& options_;
  TimePoint now_;
  std::vector<History> histories_;  // Indexed by ServerId.
  std::vector<CapacityEstimate> estimates_;
  double peak_cluster_rate_ = 0;
  double cluster_rate_ = 0;
  Duration cluster_delay_{};  // A decaying maximum of the median delay.
  // The mean duration of the long queues that ended without a move. It is high on noisy hosts.
  double transient_round_count_ = 0;
};

}  // namespace ldfs
