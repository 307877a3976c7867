#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/types.h"

namespace ldfs {

// Sends a share of the small reads of a slow primary to its backups. Otherwise reads stay on the
// primary, whose read-ahead a second copy would duplicate.
class ReplicaSelector {
 public:
  explicit ReplicaSelector(uint64_t seed) : draw_count_(seed) {}

  void record_latency(ServerId server, Duration latency, TimePoint now);
  // A backup refuses reads of a file that is being written, so none is selected for a while.
  void record_refusal(TimePoint now);
  bool has_recent_refusal(TimePoint now) const { return now < refusal_end_time_; }
  std::optional<ServerId> select_backup(ServerId primary, std::span<const ServerId> backups,
                                        TimePoint now);

 private:
  struct Estimate {
    Duration latency{};  // A moving average.
    TimePoint expiry_time = TimePoint::min();
  };

  Duration get_latency(ServerId server, TimePoint now) const;

  std::vector<Estimate> estimates_;  // Indexed by ServerId.
  Duration mean_latency_{};
  TimePoint refusal_end_time_ = TimePoint::min();
  uint64_t draw_count_;
};

}  // namespace ldfs
