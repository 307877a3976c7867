#pragma once

#include "common/log.h"
#include "server/server.h"
#include "simulation/harness/node.h"

namespace ldfs {

// Returns a disk that wraps the given one.
using DiskDecorator = std::function<std::unique_ptr<Disk>(Disk&)>;

class ServerNode final : public Node {
 public:
  ServerNode(Simulator& simulator, ServerOptions options, const DiskDecorator& decorate_disk)
      : Node(simulator, options.name),
        options_(std::move(options)),
        decorated_disk_(decorate_disk ? decorate_disk(get_disk()) : nullptr) {}

  // Changes apply from the next start.
  ServerOptions& get_options() { return options_; }
  SimulatedDisk& get_disk() const { return process_.get_disk(); }
  ServerMetrics get_metrics() const { return server_->get_metrics(); }
  // Set if the process has exited by itself since its last start.
  const std::optional<Status>& get_exit_status() const { return exit_status_; }

  void wipe_disk() const {
    log_info("wiping the disk of {}", get_name());
    get_disk().wipe();
  }
  // SIGTERM.
  void request_stop() {
    if (is_running()) get_clock().post([this] { server_->request_stop(); });
  }

 private:
  void start_program() override {
    exit_status_.reset();
    server_.emplace(process_.get_runtime(), decorated_disk_ ? *decorated_disk_ : get_disk(),
                    options_);
    tasks_.spawn(run_server());
  }

  void destroy_program() override {
    tasks_.cancel_all();
    server_.reset();
  }

  Task<> run_server() {
    const Status status = co_await server_->run();
    log_info("{} exits: {}", get_name(), status.ok() ? "stopped" : get_message(status));
    get_clock().post([this, status] {
      kill();
      exit_status_ = status;
    });
  }

  ServerOptions options_;
  std::unique_ptr<Disk> decorated_disk_;
  std::optional<Status> exit_status_;
  std::optional<Server> server_;
  TaskGroup tasks_;
};

}  // namespace ldfs
