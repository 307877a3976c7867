#include "simulation/swarm/scale_run.h"

#include <sys/resource.h>

#include <ctime>

#include "simulation/harness/simulated_cluster.h"

namespace ldfs {
namespace {

// The default stripe and the 47,008-byte record, both divided by 256.
constexpr uint32_t kStripeSize = 4 * kKiB;
constexpr uint64_t kRecordSize = 183;
constexpr Duration kTimeout = 60s;
constexpr Duration kOpenSpread = 200ms;

ClusterOptions make_cluster_options(const ScaleOptions& options) {
  ClusterOptions cluster{.seed = options.seed,
                         .server_count = options.server_count,
                         .manager_count = 3,
                         .rack_count = options.rack_count,
                         .manager = {},
                         .topology = {.disk_count = options.disks_per_server}};
  cluster.server.store = {.capacity_bytes = kGiB, .segment_bytes = 4 * kMiB};
  return cluster;
}

uint64_t count_sent_bytes(const auto& nodes) {
  uint64_t byte_count = 0;
  for (const Node& node : nodes) byte_count += node.get_host().get_sent_bytes();
  return byte_count;
}

class ScaleRun {
 public:
  explicit ScaleRun(const ScaleOptions& options)
      : options_(options),
        cluster_(make_cluster_options(options)),
        simulator_(cluster_.get_simulator()),
        files_(options.client_count),
        writer_count_(uint64_t{options.client_count} * options.writers_per_client),
        record_count_(writer_count_ * options.records_per_writer) {
    if (options.is_verbose) simulator_.enable_logging();
  }

  Status run_phases() {
    LDFS_RETURN_IF_ERROR(cluster_.wait_until_healthy());
    LDFS_RETURN_IF_ERROR(run_phase("open", files_.size(), &ScaleRun::open_checkpoint));
    const Duration write_start_time = simulator_.now();
    const uint64_t initial_request_count = count_manager_requests();
    LDFS_RETURN_IF_ERROR(run_phase("checkpoint", writer_count_, &ScaleRun::write_records));
    LDFS_RETURN_IF_ERROR(check_manager_requests(initial_request_count));
    rank_shift_ = options_.writers_per_client;

    LDFS_RETURN_IF_ERROR(run_phase("failure", writer_count_, &ScaleRun::write_records));
    // A client asks a manager for routes only if the server that it asked has failed too.
    LDFS_RETURN_IF_ERROR(check_manager_requests(initial_request_count + files_.size()));
    LDFS_RETURN_IF_ERROR(check_write_reports(simulator_.now() - write_start_time));
    LDFS_RETURN_IF_ERROR(check_epoch_changes());
    LDFS_RETURN_IF_ERROR(run_phase("restore", files_.size(), &ScaleRun::read_block));
    LDFS_RETURN_IF_ERROR(run_phase("reopen", writer_count_, &ScaleRun::reopen_checkpoint));
    LDFS_RETURN_IF_ERROR(run_phase("truncate", files_.size(), &ScaleRun::truncate_checkpoint));
    return cluster_.check_history();
  }

 private:
  Status run_phase(std::string_view name, uint64_t task_count,
                   Task<Status> (ScaleRun::*make_task)(uint64_t index)) {
    const std::vector<check::Operation>& calls = cluster_.get_recorder().get_history().operations;
    const size_t first_call = calls.size();
    const Duration start_time = simulator_.now();
    const uint64_t request_count = count_manager_requests();
    const uint64_t byte_count = count_sent_bytes(cluster_.get_managers());
    const uint64_t client_byte_count = count_sent_bytes(cluster_.get_clients());
    const std::clock_t cpu_time = std::clock();
    std::vector<Task<Status>> tasks;
    while (tasks.size() < task_count) tasks.push_back((this->*make_task)(tasks.size()));
    Clock& clock = simulator_.add_process(std::string(name)).get_clock();
    for (const Status& status : simulator_.run_task(wait_for_all(clock, std::move(tasks)))) {
      LDFS_RETURN_IF_ERROR(add_context(status, std::string(name)));
    }
    Duration max_latency{};
    for (const check::Operation& call : std::span(calls).subspan(first_call)) {
      max_latency = std::max(max_latency, call.elapsed);
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    uint64_t socket_count = 0;
    for (const Node* node : cluster_.get_nodes())
      socket_count += node->get_host().get_socket_count();
    fmt::print(
        "{:<10} calls={} virtual_ms={} max_call_ms={} manager_requests={} manager_kib={} "
        "client_kib={} connections={} cpu_ms={} max_rss_mib={}\n",
        name, calls.size() - first_call, (simulator_.now() - start_time) / 1ms, max_latency / 1ms,
        count_manager_requests() - request_count,
        (count_sent_bytes(cluster_.get_managers()) - byte_count) / kKiB,
        (count_sent_bytes(cluster_.get_clients()) - client_byte_count) / kKiB, socket_count / 2,
        (std::clock() - cpu_time) * 1000 / CLOCKS_PER_SEC, usage.ru_maxrss / kKiB);
    std::ignore = std::fflush(stdout);
    return OkStatus();
  }

  Task<Status> open_checkpoint(uint64_t client_index) {
    const auto file =
        co_await cluster_.add_client().create_file("/checkpoint", kStripeSize, kTimeout);
    if (file.ok()) files_[client_index] = *file;
    co_return file.status();
  }

  Task<Status> reopen_checkpoint(uint64_t writer_index) {
    ClientNode& client = *files_[writer_index / options_.writers_per_client].client;
    co_return (co_await client.open_file({"/checkpoint"}, kTimeout)).status();
  }

  // A mount's ranks share one truncate.
  Task<Status> truncate_checkpoint(uint64_t client_index) {
    const ClientFile& file = files_[client_index];
    co_await sleep_for(file.client->get_clock(), kOpenSpread * client_index / files_.size());
    co_return (
        co_await file.client->open_and_truncate({"/checkpoint"}, file.get_layout().inode, kTimeout))
        .status();
  }

  Task<Status> write_records(uint64_t writer_index) {
    const ClientFile& file = files_[writer_index / options_.writers_per_client];
    for (uint64_t record = (writer_index + rank_shift_) % writer_count_; record < record_count_;
         record += writer_count_) {
      const ByteRange range{record * kRecordSize, (record + 1) * kRecordSize};
      LDFS_CO_RETURN_IF_ERROR(co_await file.client->write_range(
          file, range, cluster_.get_recorder().allocate_tag(), kTimeout));
      if (++write_count_ == record_count_ + record_count_ / 3) fail_domain();
    }
    co_return OkStatus();
  }

  uint32_t get_domain_count() const {
    return options_.rack_count != 0 ? options_.rack_count : options_.server_count;
  }

  // The servers take turns among the domains.
  void fail_domain() {
    for (uint64_t index = simulator_.get_random().generate_uint64() % get_domain_count();
         index < options_.server_count; index += get_domain_count()) {
      cluster_.get_servers()[index].lose_power();
    }
  }

  Task<Status> read_block(uint64_t client_index) {
    const ClientFile& file = files_[client_index];
    const uint64_t block_size = record_count_ * kRecordSize / files_.size();
    const ByteRange range{client_index * block_size, (client_index + 1) * block_size};
    co_return (co_await file.client->read_range(file, range, kTimeout)).status();
  }

  // Only the groups of the failed domain may have changed, and about once each.
  Status check_epoch_changes() {
    const ClusterMap map = cluster_.load_map();
    uint64_t count = 0;
    for (const GroupEntry& group : map.get_groups()) count += group.epoch - 1;
    const uint64_t max_count = 4 * map.get_groups().size() / get_domain_count();
    fmt::print("epoch_changes={}\n", count);
    if (count <= max_count) return OkStatus();
    return make_error(EIO, "{} epoch changes, expected at most {}", count, max_count);
  }

  // Without those of check_write_reports().
  uint64_t count_manager_requests() {
    uint64_t request_count = 0;
    for (const ManagerNode& manager : cluster_.get_managers()) {
      const ManagerMetrics metrics = manager.get_metrics();
      request_count += metrics.request_count - metrics.report_request_count;
    }
    return request_count;
  }

  // Each shard sends a report and up to two clock readings in 2 s, whatever the number of clients.
  // A follower repeats those at the leader.
  Status check_write_reports(Duration duration) {
    uint64_t count = 0;
    for (const ManagerNode& manager : cluster_.get_managers())
      count = std::max(count, manager.get_metrics().report_request_count);
    const uint64_t shard_count =
        uint64_t{options_.server_count} * options_.disks_per_server * ServerTopology().shard_count;
    const uint64_t max_count = 3 * shard_count * (1 + (duration / 2s));
    fmt::print("report_requests={}\n", count);
    if (count <= max_count) return OkStatus();
    return make_error(EIO, "{} requests for reports of writes, expected at most {}", count,
                      max_count);
  }

  Status check_manager_requests(uint64_t max_request_count) {
    if (count_manager_requests() <= max_request_count) return OkStatus();
    return make_error(EIO, "the managers got {} requests, expected at most {}",
                      count_manager_requests(), max_request_count);
  }

  const ScaleOptions& options_;
  SimulatedCluster cluster_;
  Simulator& simulator_;
  std::vector<ClientFile> files_;
  uint64_t writer_count_;
  uint64_t record_count_;
  uint64_t rank_shift_ = 0;
  uint64_t write_count_ = 0;  // Of both checkpoints.
};

}  // namespace

Status run_scale_test(const ScaleOptions& options) { return ScaleRun(options).run_phases(); }

}  // namespace ldfs
