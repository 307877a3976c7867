// The names and help texts under which metrics are exported. docs/monitoring.md lists them.
#pragma once

#include <optional>

#include "manager/manager_metrics.h"
#include "node/metrics_endpoint.h"
#include "runtime/key_value_store.h"
#include "server/server_metrics.h"

namespace ldfs {

MetricFamilies export_server_metrics(const ServerMetrics& metrics, Duration longest_iteration);
// `metrics` is not set while the manager waits for its etcd member.
MetricFamilies export_manager_metrics(const std::optional<ManagerMetrics>& metrics,
                                      const StoreHealth& store, Duration longest_iteration);

}  // namespace ldfs
