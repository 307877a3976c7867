#include "simulation/harness/manager_loss.h"

#include "manager/recovery/history_guard.h"
#include "namespace/etcd_format.h"

namespace ldfs {

void lose_manager_data(SimulatedCluster& cluster) {
  log_info("losing the data of all managers");
  for (ManagerNode& manager : cluster.get_managers()) manager.kill();
  cluster.get_simulator().get_database().replace_contents({}, 1);
}

void enlarge_namespace_copy(SimulatedCluster& cluster, uint64_t byte_count) {
  constexpr uint64_t kRecordSize = 40 * kKiB;
  const std::string value =
      encode_stored_value(SessionRecord{.results = {{.body = std::string(kRecordSize, 'x')}}});
  for (uint64_t index = 0; index < byte_count / kRecordSize; ++index) {
    cluster.get_simulator().get_database().apply_transaction(
        {.puts = {{make_session_key({index, 0}), value}}});
  }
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
  for (const auto& [key, value] : state->names.contents) {
    const bool is_new = entries.try_emplace(key, KeyValue{key, value, revision}).second;
    LDFS_CHECK(is_new, "the recovered key {:?} is a duplicate", key);
  }
  simulator.get_database().replace_contents(std::move(entries), revision);
  for (ManagerNode& manager : cluster.get_managers()) manager.start();
  return state;
}

}  // namespace ldfs
