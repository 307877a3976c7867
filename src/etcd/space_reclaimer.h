#pragma once

#include "etcd/gateway.h"
#include "etcd/launcher_options.h"
#include "runtime/key_value_store.h"

namespace ldfs::etcd {

// Bounds the size of the local member's database, and clears the NOSPACE alarm, with which etcd
// refuses every put until someone does.
class SpaceReclaimer {
 public:
  // Updates `database_bytes` and `refuses_writes` of `health`.
  SpaceReclaimer(EventLoop& loop, const LauncherOptions& options, StoreHealth& health);

  // Periodically compacts old revisions, whose pages etcd then reuses. The file does not shrink.
  Task<> run();
  // Shrinks the file if much of it is unused. Call it only while the member is the only one of its
  // cluster: etcd 3.4.23 corrupts its database if it receives the leader's snapshot during a
  // defragmentation (etcd pull request 20659).
  Task<Status> defragment_sole_member();

 private:
  Task<Status> compact_if_needed();
  Task<> compact_revisions(uint64_t revision);
  Task<StatusOr<Json>> read_status();
  Task<Status> clear_alarms();

  Clock& clock_;
  std::string url_;
  uint64_t limit_bytes_;
  uint64_t used_bytes_ = 0;       // Of the pages that are in use.
  uint64_t compacted_bytes_ = 0;  // The lowest `used_bytes_` since the last compaction.
  // The next periodic compaction removes what is older than this sample.
  uint64_t sampled_revision_ = 0;
  TimePoint sample_time_;
  StoreHealth& health_;
  Gateway gateway_;
};

}  // namespace ldfs::etcd
