#include "node/metrics_endpoint.h"

#include <prometheus/exposer.h>

#include <future>

namespace ldfs {
namespace {

using CollectFunction = std::function<MetricFamilies()>;

constexpr Duration kCollectionTimeout = 2s;

class LoopCollectable final : public prometheus::Collectable {
 public:
  LoopCollectable(EventLoop& loop, std::weak_ptr<CollectFunction> collect)
      : loop_(loop), collect_(std::move(collect)) {}

  MetricFamilies Collect() const override {
    const auto promise = std::make_shared<std::promise<MetricFamilies>>();
    std::future<MetricFamilies> families = promise->get_future();
    loop_.submit([promise, weak_collect = collect_] {
      if (const auto collect = weak_collect.lock()) promise->set_value((*collect)());
    });
    if (families.wait_for(kCollectionTimeout) != std::future_status::ready) return {};
    return families.get();
  }

 private:
  EventLoop& loop_;
  std::weak_ptr<CollectFunction> collect_;
};

class PrometheusEndpoint final : public MetricsEndpoint {
 public:
  PrometheusEndpoint(EventLoop& loop, const std::string& address, CollectFunction collect)
      : collect_(std::make_shared<CollectFunction>(std::move(collect))),
        collectable_(std::make_shared<LoopCollectable>(loop, collect_)),
        exposer_(address) {
    exposer_.RegisterCollectable(collectable_);
  }

 private:
  std::shared_ptr<CollectFunction> collect_;
  std::shared_ptr<LoopCollectable> collectable_;
  prometheus::Exposer exposer_;
};

}  // namespace

StatusOr<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::listen(EventLoop& loop,
                                                                   const std::string& address,
                                                                   CollectFunction collect) {
  if (address.empty()) return nullptr;
  try {
    return std::make_unique<PrometheusEndpoint>(loop, address, std::move(collect));
  } catch (const std::runtime_error&) {
    return make_error(EADDRINUSE, "cannot listen on metrics_address {}", address);
  }
}

}  // namespace ldfs
