#include "node/daemon.h"

#include "common/buffer_pool.h"
#include "etcd/launcher.h"
#include "manager/manager.h"
#include "manager/recovery/history_guard.h"
#include "node/metric_families.h"
#include "node/server_process.h"
#include "node/standby_listener.h"
#include "rocks/rocks_cache.h"
#include "runtime/descriptor_budget.h"
#include "runtime/page_sender.h"
#include "runtime/signal_watch.h"
#include "runtime/thread_scaler.h"

namespace ldfs {
namespace {

// More would only wait for the main loop.
constexpr size_t kMaxManagerLoopCount = 9;

// Runs an etcd member, and a Manager while that member is ready.
class ManagerNode {
 public:
  ManagerNode(ThreadedLoopGroup& loops, const ManagerConfig& config, etcd::DataDirectory directory)
      : loops_(loops),
        cache_directory_(std::filesystem::path(config.data_directory) / "namespace"),
        options_(config.manager),
        result_(loop_.get_runtime().clock),
        launcher_(
            loop_, config.launcher, std::move(directory),
            [this](bool is_ready) { set_serving(is_ready); },
            [this](KeyValueStore& store) {
              return end_manager_run(loop_.get_runtime().clock, store,
                                     options_.cluster_key.cluster_id);
            }) {
    options_.max_client_connections = get_descriptor_budget().client_connection_count;
  }

  Task<Status> run() {
    LDFS_CO_RETURN_IF_ERROR(try_open_cache());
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

  Duration get_longest_iteration() const { return loops_.get_longest_iteration(); }
  StoreHealth get_store_health() { return launcher_.get_store().get_health(); }

 private:
  void set_serving(bool is_serving) {
    manager_task_.cancel_all();
    manager_.reset();
    standby_.reset();
    if (is_serving) {
      manager_task_.spawn(forward_result(run_manager(), result_));
      return;
    }
    standby_.emplace(loop_.get_runtime(), options_, cache_.get(), [this] {
      return "waiting for etcd: " + get_message(launcher_.get_wait_reason());
    });
  }

  // A full disk is no error, and leaves `cache_` null.
  Status try_open_cache() {
    auto cache = RocksCache::open(loop_, cache_directory_);
    if (!cache.ok()) return get_errno(cache.status()) == ENOSPC ? OkStatus() : cache.status();
    cache_ = *std::move(cache);
    return OkStatus();
  }

  Task<Status> run_manager() {
    if (!cache_) {
      standby_.emplace(loop_.get_runtime(), options_, nullptr, [this] {
        return fmt::format("waiting for free space for {:?}", cache_directory_.string());
      });
    }
    while (!cache_) {
      co_await sleep_for(loop_.get_runtime().clock, 1s);
      LDFS_CO_RETURN_IF_ERROR(try_open_cache());
    }
    standby_.reset();
    manager_.emplace(loops_, launcher_.get_store(), *cache_, options_,
                     std::bind_front(&etcd::Launcher::record_ballot, &launcher_));
    co_return co_await manager_->run();
  }

  ThreadedLoopGroup& loops_;
  EventLoop& loop_ = loops_.get_loop(0);
  ThreadScaler thread_scaler_{loops_};
  std::filesystem::path cache_directory_;
  std::unique_ptr<RocksCache> cache_;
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
  PageSender::enable_for_process();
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
  const auto loops = ThreadedLoopGroup::create(
      loop, std::clamp<size_t>(get_core_count() / 2, 1, kMaxManagerLoopCount));
  if (!loops.ok()) return loops.status();
  ManagerNode node(**loops, config, std::move(*directory));
  return run_node(loop, config, node, [&node](const auto& metrics, Duration longest_iteration) {
    return export_manager_metrics(metrics, node.get_store_health(), longest_iteration);
  });
}

}  // namespace ldfs
