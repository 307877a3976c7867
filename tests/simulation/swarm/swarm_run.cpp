#include "simulation/swarm/swarm_run.h"

#include <absl/strings/match.h>

#include "common/probe.h"
#include "simulation/harness/usage_check.h"
#include "simulation/swarm/dishonest_client.h"
#include "simulation/swarm/dying_caller.h"
#include "simulation/swarm/encoding_workload.h"
#include "simulation/swarm/fault_injector.h"
#include "simulation/swarm/leak_check.h"
#include "simulation/swarm/recovery_trial.h"
#include "simulation/swarm/workload.h"

namespace ldfs {
namespace {

constexpr Duration kTimeout = 60s;
// What an empty shard may still use: its open segments and its metadata.
constexpr uint64_t kMaxResidualSegments = 6;
// The mean over the groups. A move of all three members takes this many.
constexpr uint64_t kMaxEpochsPerFault = 4;

class SwarmRun {
 public:
  SwarmRun(SimulatedCluster& cluster, const SwarmOptions& options)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        options_(options),
        faults_(cluster, options) {}

  Status run_and_check_liveness() {
    Status status = run_phases();
    LDFS_RETURN_IF_ERROR(faults_.get_exit_status());
    return status;
  }

 private:
  Status run_phases() {
    LDFS_RETURN_IF_ERROR(add_context(cluster_.wait_until_healthy(), "startup"));
    LDFS_RETURN_IF_ERROR(run_fault_rounds());
    ClientNode& client = cluster_.add_client();
    LDFS_RETURN_IF_ERROR(add_context(read_all_files(client), "read after the faults"));
    cycle_all_power();
    LDFS_RETURN_IF_ERROR(add_context(read_all_files(client), "read after the power loss"));
    LDFS_RETURN_IF_ERROR(add_context(recover_cluster(), "recovery from the power loss"));
    // Those files have bytes past their stripe bound, which take space but no read returns.
    LDFS_RETURN_IF_ERROR(
        add_context(wait_for_exact_usage(cluster_, client, "/dishonest"), "usage"));
    if (options_.encodes_files && options_.mode == SwarmMode::kStandard)
      LDFS_RETURN_IF_ERROR(add_context(lose_two_servers(client), "loss of two servers"));
    LDFS_RETURN_IF_ERROR(add_context(delete_all_files(client), "deletion of all files"));
    LDFS_RETURN_IF_ERROR(add_context(faults_.repair_disks(), "recovery after the deletion"));
    LDFS_RETURN_IF_ERROR(add_context(wait_for_exact_usage(cluster_, client), "final usage"));
    return add_context(simulator_.run_task(write_to_all_groups(client)),
                       "write after the deletion");
  }

  Status run_fault_rounds() {
    Workload workload(cluster_, options_.workload);
    LDFS_RETURN_IF_ERROR(add_context(workload.create_files(), "creation of the files"));
    if (options_.mode == SwarmMode::kFullCluster) LDFS_RETURN_IF_ERROR(workload.fill_cluster());
    DishonestClient dishonest_client(cluster_, options_.round_duration);
    ClientNode& mount = cluster_.get_clients().back();
    std::optional<EncodingWorkload> encodings;
    if (options_.encodes_files) encodings.emplace(cluster_, options_.workload);
    for (uint32_t round = 0; round < options_.round_count; ++round) {
      workload.set_enabled(true);
      if (encodings) encodings->set_enabled(true);
      dishonest_client.start();
      if (options_.mode != SwarmMode::kPlannedChanges)
        mount.spawn_task(run_dying_callers(cluster_, mount, options_));
      faults_.start_round();
      simulator_.run_for(options_.round_duration);
      workload.set_enabled(false);
      if (encodings) encodings->set_enabled(false);
      faults_.end_faults();
      LDFS_RETURN_IF_ERROR(dishonest_client.stop());
      if (options_.manager_loss == ManagerLoss::kAmidFaults) {
        LDFS_RETURN_IF_ERROR(run_recovery_trial(cluster_));
      }
      Status recovery = recover_cluster();
      if (get_errno(recovery) == ETIMEDOUT && is_full_of_file_data()) {
        LDFS_RETURN_IF_ERROR(unlink_unused_files(workload));
        recovery = recover_cluster();
      }
      LDFS_RETURN_IF_ERROR(add_context(recovery, "recovery from the faults"));
    }
    if (options_.manager_loss == ManagerLoss::kWhenHealthy) {
      LDFS_RETURN_IF_ERROR(run_rollback_trial(cluster_, faults_.get_proxy()));
    }
    if (options_.mode == SwarmMode::kFullCluster) return OkStatus();
    LDFS_RETURN_IF_ERROR(check_placement_settles());
    LDFS_RETURN_IF_ERROR(unlink_unused_files(workload));
    for (ClientNode& client : cluster_.get_clients()) {
      LDFS_RETURN_IF_ERROR(add_context(simulator_.run_task(write_to_all_groups(client)),
                                       "write after the faults by " + client.get_name()));
    }
    return OkStatus();
  }

  Status unlink_unused_files(const Workload& workload) {
    // A rename could otherwise change which file an unlink below removes.
    if (!simulator_.run_until([&] { return !workload.is_replacing_file(); }))
      return make_error(ETIMEDOUT, "a replacement of a file has not ended");
    LDFS_RETURN_IF_ERROR(read_all_files(cluster_.get_clients().front()));
    // The capacity is sized for the files in use, without those that failed replacements left
    // behind.
    return unlink_files(cluster_.get_clients().front(), [&](const std::string& path) {
      return !workload.uses_path(path) && path.starts_with("/file");
    });
  }

  // Whether space is the only problem, no group moves, and the copies of readable bytes alone
  // take 75% of the capacity. Health is then rightly not `ok`; leaked space does not count.
  bool is_full_of_file_data() {
    const auto status = simulator_.run_task(cluster_.call_manager(GetStatusRequest{}));
    if (!status.ok()) return false;
    for (const auto& [name, count] : status->groups.list_by_name()) {
      if (count > 0) return false;
    }
    for (const Problem& problem : status->problems) {
      if (!absl::StrContains(problem.description, "have a full server") &&
          !absl::StrContains(problem.description, "of its space left") &&
          !absl::StrContains(problem.description, "lacks a whole mirror")) {
        return false;
      }
    }
    if (status->problems.empty()) return false;
    uint64_t nonzero_bytes = 0;
    for (const auto& [inode, stripe_size] : cluster_.get_recorder().get_history().stripe_sizes) {
      const auto data = simulator_.run_task(read_whole_file(cluster_.get_clients().front(), inode));
      if (data.ok()) nonzero_bytes += data->size() - std::ranges::count(*data, '\0');
    }
    return 4 * nonzero_bytes * status->replicas >= 3 * status->capacity_bytes;
  }

  // Fails if the groups keep changing their epochs without faults or load, or have changed them
  // more often than the faults explain.
  Status check_placement_settles() {
    LDFS_RETURN_IF_ERROR(cluster_.wait_until_healthy());
    const uint64_t settled_count = count_epoch_changes();
    simulator_.run_for(1s);
    const uint64_t count = count_epoch_changes();
    const uint64_t limit_per_fault = kMaxEpochsPerFault * cluster_.load_map().get_groups().size();
    const uint32_t fault_count = options_.round_count * options_.faults_per_round;
    if (count <= std::min(settled_count + limit_per_fault, limit_per_fault * (fault_count + 1)))
      return OkStatus();
    return make_error(
        EIO, "placement oscillates: {} epoch changes after {} faults, and {} a second later",
        settled_count, fault_count, count);
  }

  uint64_t count_epoch_changes() {
    uint64_t count = 0;
    for (const ManagerNode& manager : cluster_.get_managers())
      count += manager.get_metrics().counters.epoch_change_count;
    return count;
  }

  Status recover_cluster() {
    if (options_.mode == SwarmMode::kFullCluster) return OkStatus();
    if (options_.mode == SwarmMode::kDataLoss) LDFS_RETURN_IF_ERROR(accept_lost_groups());
    return faults_.repair_disks();
  }

  Status accept_lost_groups() {
    return cluster_.wait_for_status([this](const ClusterStatus& status) {
      const auto names_lost_cells = [](const Problem& problem) {
        return problem.description.find("among them the inodes") != std::string::npos;
      };
      if (status.groups.lost > 0 || std::ranges::any_of(status.problems, names_lost_cells)) {
        simulator_.run_task(cluster_.call_manager(AcceptDataLossRequest{})).IgnoreError();
      }
      return status.health == Health::kOk;
    });
  }

  // A healthy cluster also loses `replicas - 1` disks, which shows that all copies were durable.
  void cycle_all_power() {
    for (Node* node : cluster_.get_nodes()) node->lose_power();
    const bool wipes_disks =
        options_.mode == SwarmMode::kStandard && simulator_.get_random().draw_bool();
    for (uint32_t count = 1; wipes_disks && count < options_.cluster.manager.replicas; ++count) {
      simulator_.get_random().draw_element(cluster_.get_servers()).wipe_disk();
    }
    for (Node* node : cluster_.get_nodes()) node->start();
  }

  // Several drains can leave too few servers for a code.
  Status resume_drained_servers() {
    const auto status = simulator_.run_task(cluster_.call_manager(GetStatusRequest{}));
    LDFS_RETURN_IF_ERROR(status.status());
    for (const ServerStatus& server : status->servers) {
      if (server.mode != ServerMode::kDraining) continue;
      const SetServerModeRequest request{server.name, ServerMode::kActive};
      LDFS_RETURN_IF_ERROR(simulator_.run_task(cluster_.call_manager(request)).status());
    }
    return cluster_.wait_until_healthy();
  }

  // Each file must be readable while the two are dead or empty, and after the loss is accepted.
  Status lose_two_servers(ClientNode& client) {
    LDFS_RETURN_IF_ERROR(resume_drained_servers());
    LDFS_RETURN_IF_ERROR(encode_all_files(cluster_, client));
    SeededRandom& random = simulator_.get_random();
    const ClusterMap map = cluster_.load_map();
    std::vector<ServerNode*> servers;
    for (const Member& member : std::span(random.draw_element(map.get_groups()).members).first(2))
      servers.push_back(&cluster_.find_server(map.get_servers().at(member.server).name));
    const bool wipes_disks = random.draw_bool();
    for (ServerNode* server : servers) {
      random.draw_bool() ? server->kill() : server->lose_power();
      if (!wipes_disks) continue;
      server->wipe_disk();
      server->start();
    }
    hit_probe<"fault.two_servers_lost">();
    LDFS_RETURN_IF_ERROR(read_all_files(client));
    for (ServerNode* server : servers) server->start();
    LDFS_RETURN_IF_ERROR(accept_lost_groups());
    return read_all_files(client);
  }

  Task<Status> write_to_all_groups(ClientNode& client) {
    const auto file =
        co_await client.create_file("/" + client.get_name(), kMinStripeSize, kTimeout);
    if (!file.ok()) co_return file.status();
    for (uint64_t stripe = 0; stripe < file->get_layout().group_count; ++stripe) {
      const ByteRange range{stripe * kMinStripeSize, stripe * kMinStripeSize + 47};
      LDFS_CO_RETURN_IF_ERROR(co_await client.write_range(
          *file, range, cluster_.get_recorder().allocate_tag(), kTimeout));
    }
    co_return OkStatus();
  }

  // The checker decides whether a missing file was unlinked.
  Status read_all_files(ClientNode& client) {
    for (const auto& [inode, stripe_size] : cluster_.get_recorder().get_history().stripe_sizes) {
      Status status = simulator_.run_task(read_whole_file(client, inode)).status();
      if (get_errno(status) == ETIMEDOUT && options_.mode == SwarmMode::kFullCluster &&
          faults_.has_damaged_disk()) {
        add_capacity();
        status = simulator_.run_task(read_whole_file(client, inode)).status();
      }
      const bool is_lost = get_errno(status) == EIO && options_.mode == SwarmMode::kDataLoss;
      if (get_errno(status) != ENOENT && !is_lost) LDFS_RETURN_IF_ERROR(status);
    }
    return OkStatus();
  }

  // If the only complete copy was on a lost disk, merging the remaining copies needs free space.
  void add_capacity() {
    hit_probe<"fault.capacity_added_for_merge">();
    for (ServerNode& server : cluster_.get_servers()) {
      server.get_options().store.capacity_bytes *= 4;
      server.restart();
    }
  }

  static Task<StatusOr<std::string>> read_whole_file(ClientNode& client, InodeId inode) {
    const auto file = co_await client.open_inode(inode, kTimeout);
    if (!file.ok()) co_return file.status();
    const StatusOr<uint64_t> size = co_await client.get_size(*file, kTimeout);
    if (!size.ok()) co_return size.status();
    co_return co_await client.read_range(*file, {0, *size + 1}, kTimeout);
  }

  Status unlink_files(ClientNode& client, absl::FunctionRef<bool(const std::string&)> is_selected) {
    for (bool has_more = true; has_more;) {
      const auto page = simulator_.run_task(client.get_namespace().read_directory({}, {"/"}, ""));
      if (!page.ok()) return page.status();
      for (const auto& [name, attributes] : page->entries) {
        if (!is_selected("/" + name)) continue;
        cluster_.get_recorder().add_file(attributes.layout.inode, attributes.layout.stripe_size);
        const Status status =
            simulator_.run_task(client.unlink_file(name, attributes.layout.inode, kTimeout));
        // A transaction that timed out during the faults may remove the entry first.
        if (get_errno(status) != ENOENT) LDFS_RETURN_IF_ERROR(status);
      }
      has_more = page->has_more;
    }
    return OkStatus();
  }

  Status delete_all_files(ClientNode& client) {
    LDFS_RETURN_IF_ERROR(unlink_files(client, [](const std::string&) { return true; }));
    return wait_until_empty(cluster_, kMaxResidualSegments * options_.cluster.topology.shard_count *
                                          options_.cluster.server.store.segment_bytes);
  }

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  const SwarmOptions& options_;
  FaultInjector faults_;
};

}  // namespace

SwarmResult run_swarm_seed(uint64_t seed, bool encodes_files, bool is_verbose) {
  const SwarmOptions options = draw_swarm_options(seed, encodes_files);
  SimulatedCluster cluster(options.cluster);
  Simulator& simulator = cluster.get_simulator();
  if (is_verbose) simulator.enable_logging();
  // Counts the early expiries of applied tables on servers that are short of space.
  const std::atomic<uint64_t>& expiry_count = register_probe("storage.early_expiry_pass");
  const uint64_t initial_expiry_count = expiry_count;
  const Status liveness = SwarmRun(cluster, options).run_and_check_liveness();
  const StoreOptions& store = options.cluster.server.store;
  const bool has_short_applied_table =
      store.max_applied_entries < StoreOptions{}.max_applied_entries / 100 ||
      store.applied_entry_lifetime < kLongTimeout || options.mode == SwarmMode::kFullCluster ||
      expiry_count != initial_expiry_count;
  Status status = cluster.check_history({.is_eio_allowed = options.mode == SwarmMode::kDataLoss,
                                         .has_failures = options.mode != SwarmMode::kPlannedChanges,
                                         .has_short_applied_table = has_short_applied_table,
                                         .replica_count = options.cluster.manager.replicas,
                                         .max_violations = 3});
  status.Update(liveness);
  const std::vector<check::Operation>& calls = cluster.get_recorder().get_history().operations;
  return {
      .status = add_context(status, describe_options(options)),
      .trace_hash = simulator.get_events().get_trace_hash(),
      .event_count = simulator.get_events().get_event_count(),
      .call_count = calls.size(),
      .failed_call_count = calls.size() - std::ranges::count(calls, 0, &check::Operation::error),
      .virtual_time = simulator.now()};
}

}  // namespace ldfs
