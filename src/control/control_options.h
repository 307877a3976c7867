#pragma once

#include "common/types.h"

namespace ldfs {

struct ControlOptions {
  // Off only for the simulator's baseline: no role moves, no copy waits for a busy period, and only
  // a server that is down is replaced. journal/capacity-control.md compares the two.
  bool is_enabled = true;
  // Added to each server's replication delay before delays are compared.
  Duration delay_margin = 4ms;
  // A server with fewer unacknowledged records, on average, is not saturated.
  double min_queue_length = 8;
  // The cluster is busy while clients read and write this much on its average server.
  double busy_bytes_per_second = kMiB;
  // A busy period ends after this long below that rate. All roles then return, and copying starts.
  Duration idle_time = 1s;
  // A copy that lacks at most this much of a group is complete within moments.
  uint64_t small_gap_bytes = 16 * kMiB;
  // How long a busy period defers a small copy, and a new leader waits for a restore to start.
  Duration short_deferral = 10s;
  // In a busy period that does not end, copying starts after this long.
  Duration max_deferral = 5min;
  // How long a stalled disk or link is avoided. It doubles with each repetition.
  Duration min_exclusion_time = 2s;
  // An exclusion, or a late heartbeat, raises that server's next one for this long.
  Duration history_time = 1min;
};

}  // namespace ldfs
