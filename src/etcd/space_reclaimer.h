#pragma once

#include "etcd/gateway.h"
#include "etcd/launcher_options.h"
#include "runtime/key_value_store.h"

namespace ldfs::etcd {

// Keeps the local member's database below etcd's quota, and clears the NOSPACE alarm, with which
// etcd refuses every put until someone does.
class SpaceReclaimer {
 public:
  // Updates `database_bytes` and `refuses_writes` of `health`.
  SpaceReclaimer(EventLoop& loop, const LauncherOptions& options, StoreHealth& health);

  // Calls reclaim_if_needed() periodically.
  Task<> run();
  Task<Status> reclaim_if_needed();

 private:
  Task<StatusOr<Json>> read_status();
  Task<Status> clear_alarms();

  Clock& clock_;
  std::string url_;
  uint64_t max_database_bytes_;
  StoreHealth& health_;
  Gateway gateway_;
};

}  // namespace ldfs::etcd
