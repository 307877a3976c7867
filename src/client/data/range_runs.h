#pragma once

#include <vector>

#include "client/data/pieces.h"

namespace ldfs {

// Splits the ranges of a list call into runs that are ascending and do not overlap. A range is in
// a later run than the earlier ranges that it overlaps, so a list without overlaps is one run.
class RangeRuns {
 public:
  // `ranges` must outlive this object.
  explicit RangeRuns(std::span<const IoRange> ranges);
  RangeRuns(const RangeRuns&) = delete;
  RangeRuns& operator=(const RangeRuns&) = delete;

  bool empty() const { return remaining_.empty(); }
  // The result has at least one range, and no empty ones.
  std::span<const IoRange> take_run();

 private:
  std::vector<IoRange> copy_;
  std::span<const IoRange> remaining_;
};

// Gives the runs of a list their timeouts. Those that fit in one window enter it together, although
// each waits for its predecessor.
class RunDeadline {
 public:
  RunDeadline(const Clock& clock, Duration timeout, uint64_t window_bytes)
      : clock_(clock), timeout_(timeout), usage_(window_bytes) {}

  // Returns the timeout of `run`, which starts now.
  Duration start_run(std::span<const IoRange> run);

 private:
  const Clock& clock_;
  Duration timeout_;
  WindowUsage usage_;
  TimePoint deadline_;
};

}  // namespace ldfs
