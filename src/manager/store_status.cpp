#include "manager/store_status.h"

#include "common/units.h"

namespace ldfs {

void add_store_health(const StoreHealth& store, ClusterStatus& status) {
  status.metadata_bytes = store.used_bytes;
  status.metadata_limit_bytes = store.limit_bytes;
  status.inode_count = store.inode_count;
  status.removed_managers = store.removed_managers;
  if (store.is_full()) {
    status.health = std::max(status.health, Health::kDegraded);
    status.problems.push_back(
        {fmt::format("the metadata has reached its limit of {}, so no file can be created",
                     format_size(store.limit_bytes)),
         "delete files, or raise metadata_limit on every manager"});
  }
  if (store.refuses_writes) {
    status.health = Health::kUnavailable;
    status.problems.push_back(
        {fmt::format("etcd refuses changes with a NOSPACE alarm; its database has {}",
                     format_size(store.database_bytes)),
         "wait until the managers have cleared the alarm"});
  }
}

}  // namespace ldfs
