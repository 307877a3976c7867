#pragma once

#include <vector>

#include "client/file_handle.h"

namespace ldfs {

// Splits the ranges of a list call into runs that are ascending and do not overlap. Ranges that
// overlap nowhere are sorted into one run; otherwise the runs keep the order of the list.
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

}  // namespace ldfs
