#pragma once

#include "manager/manager_metrics.h"
#include "manager/recovery/history_guard.h"
#include "manager/server_monitor.h"

namespace ldfs {

// What every manager knows of the cluster, whether or not it leads.
struct ManagerContext {
  // `on_server_change` runs when a server goes down, comes up, restarts or begins to stop.
  ManagerContext(Runtime process_runtime, KeyValueStore& etcd_store, ManagerOptions manager_options,
                 Callback on_server_change);
  ManagerContext(const ManagerContext&) = delete;
  ManagerContext& operator=(const ManagerContext&) = delete;

  const PlacementState& get_state() const { return store.get_state(); }
  uint32_t get_replicas() const { return get_state().get_replicas(options.replicas); }

  Runtime runtime;
  ManagerOptions options;
  KeyValueStore& key_value_store;
  PlacementCounters counters;
  PlacementStore store;
  ServerMonitor monitor;
  HistoryGuard history_guard;
};

}  // namespace ldfs
