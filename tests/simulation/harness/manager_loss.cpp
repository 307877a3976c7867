#include "simulation/harness/manager_loss.h"

#include "manager/recovery/history_guard.h"
#include "namespace/etcd_format.h"
#include "simulation/harness/stored_namespace.h"

namespace ldfs {
namespace {

void restore_caches(SimulatedCluster& cluster, const ManagerBackup& backup) {
  auto cache = backup.caches.begin();
  for (ManagerNode& manager : cluster.get_managers()) {
    manager.kill();
    manager.get_cache_contents() = *cache++;
  }
}

}  // namespace

void lose_manager_data(SimulatedCluster& cluster) {
  log_info("losing the data of all managers");
  for (ManagerNode& manager : cluster.get_managers()) {
    manager.kill();
    manager.get_cache_contents() = {};
  }
  cluster.get_simulator().get_database().replace_contents({}, 1);
}

ManagerBackup back_up_managers(SimulatedCluster& cluster) {
  ManagerBackup backup{cluster.get_simulator().get_database()};
  for (ManagerNode& manager : cluster.get_managers()) {
    backup.caches.push_back(manager.get_cache_contents());
  }
  return backup;
}

Status restart_managers_from(SimulatedCluster& cluster, const ManagerBackup& backup) {
  restore_caches(cluster, backup);
  return restart_managers_from(cluster, backup.database);
}

void lose_namespace_journal(SimulatedCluster& cluster, const ManagerBackup* backup) {
  NamespaceRoot root = read_namespace_root(cluster);
  const uint32_t shift = root.next_file_number;
  root.snapshot.value().file.number += shift;
  for (JournalFile& file : root.journal_files) file.file.number += shift;
  root.next_file_number += shift;
  cluster.get_simulator().get_database().apply_transaction(
      {.puts = {{std::string(kNamespaceRootKey), encode_stored_value(root)}}});
  if (backup == nullptr) return;
  restore_caches(cluster, *backup);
  for (ManagerNode& manager : cluster.get_managers()) manager.start();
}

Status restart_managers_from(SimulatedCluster& cluster, const KeyValueDatabase& backup) {
  Simulator& simulator = cluster.get_simulator();
  for (ManagerNode& manager : cluster.get_managers()) manager.kill();
  simulator.get_database().replace_contents(backup.get_entries(), backup.get_revision());
  ManagerNode& host = cluster.get_managers().front();
  LDFS_RETURN_IF_ERROR(simulator.run_task(end_manager_run(
      host.get_clock(), host.get_store(), host.get_options().cluster_key.cluster_id)));
  for (ManagerNode& manager : cluster.get_managers()) manager.start();
  return OkStatus();
}

StatusOr<RecoveredState> recover_managers(SimulatedCluster& cluster,
                                          std::set<std::string> omitted_servers) {
  Simulator& simulator = cluster.get_simulator();
  ManagerNode& host = cluster.get_managers().front();
  host.start();  // Restores the power.
  host.kill();
  StatusOr<RecoveredState> state = simulator.run_task(recover_manager_state(
      host.get_process().get_runtime(), {.cluster_key = host.get_options().cluster_key,
                                         .listen_address = host.get_options().listen_address,
                                         .omitted_servers = std::move(omitted_servers),
                                         .replicas = host.get_options().replicas}));
  LDFS_RETURN_IF_ERROR(state.status());
  const Revision revision = state->map_revision << 32U;
  std::map<std::string, KeyValue> entries;
  for (const auto& [key, value] : state->contents) {
    const bool is_new = entries.try_emplace(key, KeyValue{key, value, revision}).second;
    LDFS_CHECK(is_new, "the recovered key {:?} is a duplicate", key);
  }
  simulator.get_database().replace_contents(std::move(entries), revision);
  for (ManagerNode& manager : cluster.get_managers()) manager.start();
  return state;
}

}  // namespace ldfs
