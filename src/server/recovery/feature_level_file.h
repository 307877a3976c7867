#pragma once

#include "common/release.h"
#include "runtime/clock.h"
#include "runtime/disk.h"
#include "runtime/task.h"

namespace ldfs {

// The highest feature level that a shard has seen. `ldfs manager recover` restores the cluster's
// level from it, and it keeps an earlier release from starting. The file is absent at the base
// level, and has the same format in every release.
class FeatureLevelFile {
 public:
  FeatureLevelFile(Clock& clock, Disk& disk) : clock_(clock), disk_(disk) {}

  // A missing or damaged file gives kBaseFeatureLevel, until the next map raises the level.
  Task<Status> load_file();
  FeatureLevel get_level() const { return level_; }
  // Takes effect at once. The file follows, with retries while its write fails.
  void raise_level(FeatureLevel level);

 private:
  Task<> store_level();
  Task<Status> write_file(FeatureLevel level);

  Clock& clock_;
  Disk& disk_;
  FeatureLevel level_ = kBaseFeatureLevel;
  TaskGroup writer_;
};

}  // namespace ldfs
