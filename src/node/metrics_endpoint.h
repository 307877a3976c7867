#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <memory>

#include "runtime/event_loop.h"

namespace ldfs {

using MetricFamilies = std::vector<prometheus::MetricFamily>;

// Serves http://`address`/metrics, on a thread of its own, until it is destroyed.
class MetricsEndpoint {
 public:
  // `collect` runs on `loop` for each request. Returns null if `address` is empty.
  static StatusOr<std::unique_ptr<MetricsEndpoint>> listen(EventLoop& loop,
                                                           const std::string& address,
                                                           std::function<MetricFamilies()> collect);
  virtual ~MetricsEndpoint() = default;
};

}  // namespace ldfs
