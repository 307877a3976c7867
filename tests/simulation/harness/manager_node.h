#pragma once

#include "manager/manager.h"
#include "namespace/cache/memory_cache.h"
#include "simulation/harness/node.h"
#include "simulator/simulated_loop_group.h"

namespace ldfs {

class ManagerNode final : public Node {
 public:
  ManagerNode(Simulator& simulator, ManagerOptions options)
      : Node(simulator, options.name),
        options_(std::move(options)),
        store_(simulator.get_database(), get_clock()) {}

  ~ManagerNode() override { destroy_program(); }

  SimulatedKeyValueStore& get_store() { return store_; }
  // Replace it only while the manager does not run.
  MemoryCacheContents& get_cache_contents() { return cache_contents_; }
  const ManagerOptions& get_options() const { return options_; }
  ManagerMetrics get_metrics() const { return manager_->get_metrics(); }

 private:
  static constexpr size_t kLoopCount = 3;
  static constexpr Duration kMaxQueueDelay = 200us;

  void start_program() override {
    if (std::exchange(seen_power_loss_count_, get_power_loss_count()) != get_power_loss_count()) {
      cache_contents_.simulate_power_loss(process_.get_runtime().random.generate_uint64());
    }
    manager_.emplace(loops_.emplace(process_, kLoopCount, kMaxQueueDelay), store_,
                     cache_.emplace(get_clock(), cache_contents_), options_);
    tasks_.spawn(run_manager());
  }

  void destroy_program() override {
    tasks_.cancel_all();
    manager_.reset();
    if (loops_) loops_->stop();
    cache_.reset();
  }

  Task<> run_manager() {
    const Status status = co_await manager_->run();
    LDFS_CHECK(status.ok(), "{} exited: {}", get_name(), get_message(status));
  }

  ManagerOptions options_;
  SimulatedKeyValueStore store_;
  MemoryCacheContents cache_contents_;
  uint32_t seen_power_loss_count_ = 0;
  std::optional<SimulatedLoopGroup> loops_;
  std::optional<MemoryCache> cache_;
  std::optional<Manager> manager_;
  TaskGroup tasks_;
};

}  // namespace ldfs
