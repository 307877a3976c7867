#pragma once

#include "manager/manager.h"
#include "simulation/harness/node.h"

namespace ldfs {

class ManagerNode final : public Node {
 public:
  ManagerNode(Simulator& simulator, ManagerOptions options)
      : Node(simulator, options.name),
        options_(std::move(options)),
        store_(simulator.get_database(), get_clock()) {}

  SimulatedKeyValueStore& get_store() { return store_; }
  const ManagerOptions& get_options() const { return options_; }
  ManagerMetrics get_metrics() const { return manager_->get_metrics(); }

 private:
  void start_program() override {
    manager_.emplace(process_.get_runtime(), store_, options_);
    tasks_.spawn(run_manager());
  }

  void destroy_program() override {
    tasks_.cancel_all();
    manager_.reset();
  }

  Task<> run_manager() {
    const Status status = co_await manager_->run();
    LDFS_CHECK(status.ok(), "{} exited: {}", get_name(), get_message(status));
  }

  ManagerOptions options_;
  SimulatedKeyValueStore store_;
  std::optional<Manager> manager_;
  TaskGroup tasks_;
};

}  // namespace ldfs
