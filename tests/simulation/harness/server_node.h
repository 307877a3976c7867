#pragma once

#include "common/log.h"
#include "server/server.h"
#include "simulation/harness/node.h"
#include "simulator/simulated_loop_group.h"
#include "simulator/subdirectory_disk.h"

namespace ldfs {

// Returns a disk that wraps the given one.
using DiskDecorator = std::function<std::unique_ptr<Disk>(Disk&)>;

struct ServerTopology {
  uint32_t loop_count = 3;
  uint32_t disk_count = 1;
  uint32_t shard_count = 2;  // Of each disk.
  Duration max_queue_delay = 200us;
};

class ServerNode final : public Node {
 public:
  // `stop_time` is the end of the previous process.
  using StartObserver = std::function<void(bool is_reboot, Duration stop_time)>;

  ServerNode(Simulator& simulator, ServerOptions options, ServerTopology topology,
             const DiskDecorator& decorate_disk)
      : Node(simulator, options.name), options_(std::move(options)), topology_(topology) {
    options_.read_host_time = [this, &simulator] {
      return HostTime{std::to_string(get_power_loss_count()), simulator.now()};
    };
    for (size_t index = 0; index < topology.disk_count; ++index) {
      add_disk(decorate_disk ? *disk_views_.emplace_back(decorate_disk(get_disk(index)))
                             : get_disk(index));
    }
  }
  ~ServerNode() override { destroy_program(); }

  // Changes apply from the next start.
  ServerOptions& get_options() { return options_; }
  SimulatedDisk& get_disk(size_t index = 0) const { return process_.get_disk(index); }
  ServerMetrics get_metrics() const { return server_->get_metrics(); }
  // Set if the process has exited by itself since its last start.
  const std::optional<Status>& get_exit_status() const { return exit_status_; }

  void set_start_observer(StartObserver observer) { start_observer_ = std::move(observer); }
  void wipe_disk() const {
    log_info("wiping the disk of {}", get_name());
    get_disk().wipe();
  }
  // SIGTERM.
  void request_stop() {
    if (is_running()) get_clock().post([this] { server_->request_stop(); });
  }

 private:
  void add_disk(Disk& disk) {
    const uint32_t shard_count = topology_.shard_count;
    std::vector<ShardDirectory> shards;
    for (uint32_t index = 0; index < shard_count; ++index) {
      disk_views_.push_back(std::make_unique<SubdirectoryDisk>(
          disk, shard_count == 1 ? "" : get_shard_name(index, shard_count) + "/"));
      shards.push_back({((disks_.size() * shard_count) + index) % topology_.loop_count,
                        disk_views_.back().get()});
    }
    disks_.emplace_back(std::move(shards));
  }

  void start_program() override {
    exit_status_.reset();
    const bool is_reboot =
        std::exchange(reboot_count_, get_power_loss_count()) != get_power_loss_count();
    if (is_reboot) get_clock().change_origin();
    if (start_observer_) start_observer_(is_reboot, stop_time_);
    loops_.emplace(process_, topology_.loop_count, topology_.max_queue_delay);
    server_.emplace(*loops_, disks_, options_);
    tasks_.spawn(run_server());
  }

  void destroy_program() override {
    stop_time_ = simulator_.now();
    tasks_.cancel_all();
    if (loops_) loops_->stop();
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
  ServerTopology topology_;
  uint32_t reboot_count_ = 0;
  Duration stop_time_{};
  StartObserver start_observer_;
  std::vector<std::unique_ptr<Disk>> disk_views_;
  std::vector<DiskDirectories> disks_;
  std::optional<SimulatedLoopGroup> loops_;
  std::optional<Status> exit_status_;
  std::optional<Server> server_;
  TaskGroup tasks_;
};

}  // namespace ldfs
