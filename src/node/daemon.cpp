#include "node/daemon.h"

#include "common/buffer_pool.h"
#include "etcd/launcher.h"
#include "manager/manager.h"
#include "manager/recovery/history_guard.h"
#include "node/metric_families.h"
#include "node/server_process.h"
#include "node/standby_listener.h"
#include "runtime/descriptor_budget.h"
#include "runtime/signal_watch.h"

namespace ldfs {
namespace {

// Runs an etcd member, and a Manager while that member is ready.
class ManagerNode {
 public:
  ManagerNode(EventLoop& loop, const ManagerConfig& config, etcd::DataDirectory directory)
      : loop_(loop),
        options_(config.manager),
        result_(loop.get_runtime().clock),
        launcher_(
            loop, config.launcher, std::move(directory),
            [this](bool is_ready) { set_serving(is_ready); },
            [this](KeyValueStore& store) {
              return end_manager_run(loop_.get_runtime().clock, store,
                                     options_.cluster_key.cluster_id);
            }) {
    options_.max_client_connections = get_descriptor_budget().client_connection_count;
  }

  Task<Status> run() {
    set_serving(false);
    TaskGroup launcher_task;
    launcher_task.spawn(forward_result(launcher_.run(), result_));
    Status status = co_await result_;
    launcher_task.cancel_all();
    co_await launcher_.shut_down();
    co_return status;
  }

  void request_stop() { result_.set_value(OkStatus()); }

  std::optional<ManagerMetrics> get_metrics() const {
    if (!manager_) return std::nullopt;
    return manager_->get_metrics();
  }

  Duration get_longest_iteration() const { return loop_.get_longest_iteration(); }
  StoreHealth get_store_health() { return launcher_.get_store().get_health(); }

 private:
  void set_serving(bool is_serving) {
    manager_task_.cancel_all();
    manager_.reset();
    standby_.reset();
    if (!is_serving) {
      standby_.emplace(loop_.get_runtime(), options_, [this] {
        return "waiting for etcd: " + get_message(launcher_.get_wait_reason());
      });
      return;
    }
    manager_.emplace(loop_.get_runtime(), launcher_.get_store(), options_,
                     std::bind_front(&etcd::Launcher::record_ballot, &launcher_));
    manager_task_.spawn(forward_result(manager_->run(), result_));
  }

  EventLoop& loop_;
  ManagerOptions options_;
  Future<Status> result_;
  etcd::Launcher launcher_;
  std::optional<StandbyListener> standby_;
  std::optional<Manager> manager_;
  TaskGroup manager_task_;
};

Status run_node(EventLoop& loop, const NodeConfig& config, auto& node, auto export_metrics) {
  const auto terminate_watch = SignalWatch::create(loop, SIGTERM, [&] { node.request_stop(); });
  LDFS_RETURN_IF_ERROR(terminate_watch.status());
  const auto interrupt_watch = SignalWatch::create(loop, SIGINT, [&] { node.request_stop(); });
  LDFS_RETURN_IF_ERROR(interrupt_watch.status());
  std::signal(SIGPIPE, SIG_IGN);
  const auto metrics = MetricsEndpoint::listen(loop, config.metrics_address, [&] {
    return export_metrics(node.get_metrics(), node.get_longest_iteration());
  });
  LDFS_RETURN_IF_ERROR(metrics.status());
  return loop.run_task(node.run());
}

}  // namespace

Status run_server(EventLoop& loop, const ServerConfig& config) {
  const size_t disk_count = 1 + config.additional_data_directories.size();
  LDFS_RETURN_IF_ERROR(check_descriptor_limit(disk_count));
  const ThreadBlockCache block_cache;
  auto loops = ThreadedLoopGroup::create(
      loop, config.thread_count != 0 ? config.thread_count
                                     : choose_thread_count(get_core_count(), disk_count));
  if (!loops.ok()) return loops.status();
  ServerProcess server(*std::move(loops), config);
  return run_node(loop, config, server, export_server_metrics);
}

Status run_manager(EventLoop& loop, const ManagerConfig& config) {
  auto directory = etcd::DataDirectory::open(
      config.data_directory, config.manager.cluster_key.cluster_id, config.manager.name);
  if (!directory.ok()) return directory.status();
  ManagerNode node(loop, config, std::move(*directory));
  return run_node(loop, config, node, [&node](const auto& metrics, Duration longest_iteration) {
    return export_manager_metrics(metrics, node.get_store_health(), longest_iteration);
  });
}

}  // namespace ldfs
