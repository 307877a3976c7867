#include "simulation/swarm/overwrite_run.h"

#include "simulation/harness/simulated_cluster.h"

namespace ldfs {
namespace {

constexpr uint32_t kStripeSize = 64 * kKiB;
constexpr uint64_t kRecordSize = 4'700;
constexpr ByteRange kHeaderRange{0, 200};
constexpr uint64_t kOldRecordCount = 4;
constexpr Duration kMaxOpenDelay = 50ms;
constexpr Duration kTimeout = 60s;
constexpr const char* kPath = "/checkpoint";

ClusterOptions make_cluster_options(const OverwriteOptions& options) {
  ClusterOptions cluster{.seed = options.seed,
                         .server_count = options.server_count,
                         .manager_count = 3,
                         .manager = {},
                         .topology = {.loop_count = 1, .shard_count = 1}};
  cluster.server.store = {.capacity_bytes = 16 * kGiB, .segment_bytes = 4 * kMiB};
  return cluster;
}

class OverwriteRun {
 public:
  explicit OverwriteRun(const OverwriteOptions& options)
      : options_(options),
        cluster_(make_cluster_options(options)),
        simulator_(cluster_.get_simulator()),
        recorder_(cluster_.get_recorder()),
        files_(options.rank_count),
        record_count_(uint64_t{options.rank_count} * options.records_per_rank),
        failing_server_(simulator_.get_random().draw_element(cluster_.get_servers())) {
    if (options.is_verbose) simulator_.enable_logging();
  }

  Status run_job() {
    LDFS_RETURN_IF_ERROR(cluster_.wait_until_healthy());
    while (cluster_.get_clients().size() < options_.client_count) cluster_.add_client();
    LDFS_RETURN_IF_ERROR(simulator_.run_task(write_old_checkpoint()));
    for (const ServerNode& server : cluster_.get_servers()) {
      server.get_host().set_receive_rate(options_.link_bytes_per_second);
      server.get_host().set_send_rate(options_.link_bytes_per_second);
    }
    LDFS_RETURN_IF_ERROR(run_phase("open", &OverwriteRun::open_and_truncate, JobPhase::kOpen));
    LDFS_RETURN_IF_ERROR(
        run_phase("checkpoint", &OverwriteRun::write_records, JobPhase::kCheckpoint));
    LDFS_RETURN_IF_ERROR(
        run_phase("overwrite", &OverwriteRun::overwrite_records, JobPhase::kOverwrite));
    LDFS_RETURN_IF_ERROR(run_phase("restore", &OverwriteRun::read_records, std::nullopt));
    return cluster_.check_history();
  }

 private:
  Status run_phase(const std::string& name, Task<Status> (OverwriteRun::*run_rank)(uint32_t rank),
                   std::optional<JobPhase> phase) {
    failing_server_.resume();
    failing_server_.start();
    calls_until_failure_ = 0;
    if (phase == options_.failure_phase)
      calls_until_failure_ = 1 + (phase == JobPhase::kOpen ? files_.size() : record_count_) / 3;
    header_tag_ = recorder_.allocate_tag();
    rank_shift_ += options_.rank_count / 3 + 1;

    const std::vector<check::Operation>& calls = recorder_.get_history().operations;
    const size_t first_call = calls.size();
    const Duration start_time = simulator_.now();
    const uint64_t initial_bytes = count_server_bytes(phase.has_value());
    std::vector<PendingResult<Status>> results;
    results.reserve(files_.size());
    for (uint32_t rank = 0; rank < files_.size(); ++rank)
      results.push_back(get_client(rank).start_task((this->*run_rank)(rank)));
    Status status;
    for (const PendingResult<Status>& result : results) {
      if (!simulator_.run_until([&] { return result->has_value(); }, 1h))
        return make_error(ETIMEDOUT, "{}: a rank has not finished", name);
      status.Update(**result);
    }

    Duration max_latency{};
    size_t failed_count = 0;
    for (const check::Operation& call : std::span(calls).subspan(first_call)) {
      max_latency = std::max(max_latency, call.elapsed);
      if (call.error != 0) ++failed_count;
    }
    const int64_t duration_ms = std::max<int64_t>((simulator_.now() - start_time) / 1ms, 1);
    fmt::print("{:<10} calls={} failed={} virtual_ms={} max_call_ms={} link_use={}%\n", name,
               calls.size() - first_call, failed_count, duration_ms, max_latency / 1ms,
               (count_server_bytes(phase.has_value()) - initial_bytes) * 100'000 / duration_ms /
                   (options_.link_bytes_per_second * options_.server_count));
    std::ignore = std::fflush(stdout);
    return add_context(status, name);
  }

  uint64_t count_server_bytes(bool is_received) {
    uint64_t count = 0;
    for (const ServerNode& server : cluster_.get_servers()) {
      const SimulatedHost& host = server.get_host();
      count += is_received ? host.get_received_bytes() : host.get_sent_bytes();
    }
    return count;
  }

  void count_finished_call() {
    if (calls_until_failure_ == 0 || --calls_until_failure_ > 0) return;
    constexpr std::array kFaults{&Node::kill, &Node::lose_power, &Node::pause};
    (failing_server_.*kFaults[options_.seed % kFaults.size()])();
  }

  ClientNode& get_client(uint32_t rank) {
    return cluster_.get_clients()[uint64_t{rank} * options_.client_count / options_.rank_count];
  }

  static ByteRange get_record_range(uint64_t record) {
    return {kHeaderRange.end + record * kRecordSize, kHeaderRange.end + (record + 1) * kRecordSize};
  }

  // It is sparse, and twice as long as the new one.
  Task<Status> write_old_checkpoint() {
    const auto file = co_await get_client(0).create_file(kPath, kStripeSize, kTimeout);
    if (!file.ok()) co_return file.status();
    inode_ = file->get_layout().inode;
    for (uint64_t index = 1; index <= kOldRecordCount; ++index) {
      LDFS_CO_RETURN_IF_ERROR(co_await file->client->write_range(
          *file, get_record_range(2 * record_count_ * index / kOldRecordCount),
          recorder_.allocate_tag(), kTimeout));
    }
    co_return OkStatus();
  }

  Task<Status> open_and_truncate(uint32_t rank) {
    ClientNode& client = get_client(rank);
    co_await sleep_for(client.get_clock(),
                       simulator_.get_random().draw_duration(0s, kMaxOpenDelay));
    const auto file = co_await client.open_and_truncate({kPath}, inode_, kTimeout);
    if (file.ok()) files_[rank] = *file;
    count_finished_call();
    co_return file.status();
  }

  Task<Status> reopen_file(uint32_t rank) {
    const auto file = co_await get_client(rank).open_file({kPath}, kTimeout);
    if (file.ok()) files_[rank] = *file;
    co_return file.status();
  }

  Task<Status> write_records(uint32_t rank) {
    const ClientFile& file = files_[rank];
    Status status;
    for (uint64_t record = (rank + rank_shift_) % files_.size(); record < record_count_;
         record += files_.size()) {
      // The headers thus meet saturated links.
      if (record / files_.size() == options_.records_per_rank / 2)
        status.Update(co_await file.client->write_range(file, kHeaderRange, header_tag_, kTimeout));
      status.Update(co_await file.client->write_range(file, get_record_range(record),
                                                      recorder_.allocate_tag(), kTimeout));
      count_finished_call();
    }
    co_return status;
  }

  Task<Status> overwrite_records(uint32_t rank) {
    LDFS_CO_RETURN_IF_ERROR(co_await reopen_file(rank));
    co_return co_await write_records(rank);
  }

  // The history check compares the bytes and the size.
  Task<Status> read_records(uint32_t rank) {
    LDFS_CO_RETURN_IF_ERROR(co_await reopen_file(rank));
    const ClientFile& file = files_[rank];
    if (rank == 0) {
      LDFS_CO_RETURN_IF_ERROR((co_await file.client->get_size(file, kTimeout)).status());
      LDFS_CO_RETURN_IF_ERROR(
          (co_await file.client->read_range(file, kHeaderRange, kTimeout)).status());
    }
    for (uint64_t record = (rank + rank_shift_) % files_.size(); record < record_count_;
         record += files_.size()) {
      LDFS_CO_RETURN_IF_ERROR(
          (co_await file.client->read_range(file, get_record_range(record), kTimeout)).status());
    }
    co_return OkStatus();
  }

  const OverwriteOptions& options_;
  SimulatedCluster cluster_;
  Simulator& simulator_;
  HistoryRecorder& recorder_;
  std::vector<ClientFile> files_;  // By rank.
  uint64_t record_count_;
  ServerNode& failing_server_;
  InodeId inode_ = 0;
  // These three are of the current phase.
  uint64_t calls_until_failure_ = 0;
  uint64_t header_tag_ = 0;
  uint64_t rank_shift_ = 0;
};

}  // namespace

Status run_overwrite_test(const OverwriteOptions& options) {
  return OverwriteRun(options).run_job();
}

}  // namespace ldfs
