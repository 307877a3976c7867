#pragma once

#include <algorithm>
#include <array>

#include "common/types.h"

namespace ldfs {

struct LatencyHistogram {
  static constexpr std::array<Duration, 14> kUpperBounds{
      100us, 250us, 500us, 1ms, 2500us, 5ms, 10ms, 25ms, 50ms, 100ms, 250ms, 1s, 2500ms, 10s};

  // Not cumulative. The last bucket has no upper bound.
  std::array<uint64_t, kUpperBounds.size() + 1> counts{};
  Duration total{};

  void add_sample(Duration latency) {
    ++counts.at(std::ranges::lower_bound(kUpperBounds, latency) - kUpperBounds.begin());
    total += latency;
  }
};

struct ServerMetrics {
  // Counters since the process started.
  uint64_t written_bytes = 0;     // As a primary.
  uint64_t submitted_bytes = 0;   // Received from clients, including refused writes.
  uint64_t replicated_bytes = 0;  // As a backup.
  uint64_t read_bytes = 0;
  uint64_t backfilled_bytes = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t repaired_bytes = 0;
  uint64_t conflict_count = 0;
  uint64_t duplicate_write_count = 0;
  // Attempts of finished requests, and conflicting pieces whose caller never used its ticket.
  uint64_t refused_stale_write_count = 0;
  uint64_t no_space_count = 0;
  uint64_t over_quota_count = 0;
  uint64_t epoch_change_count = 0;
  LatencyHistogram write_latency;
  LatencyHistogram read_latency;

  // Gauges.
  uint64_t connection_count = 0;
  uint64_t backlog_bytes = 0;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t failed_disk_count = 0;
};

}  // namespace ldfs
