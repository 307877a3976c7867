#include "simulation/harness/manager_loss.h"

namespace ldfs {

void lose_manager_data(SimulatedCluster& cluster) {
  log_info("losing the data of all managers");
  for (ManagerNode& manager : cluster.get_managers()) manager.kill();
  cluster.get_simulator().get_database().replace_contents({}, 1);
}

StatusOr<RecoveredState> recover_managers(SimulatedCluster& cluster,
                                          std::set<std::string> omitted_servers) {
  Simulator& simulator = cluster.get_simulator();
  ManagerNode& host = cluster.get_managers().front();
  host.start();  // Restores the power.
  host.kill();
  StatusOr<RecoveredState> state = simulator.run_task(
      recover_manager_state(host.get_process().get_runtime(),
                            {host.get_options().cluster_key, host.get_options().listen_address,
                             std::move(omitted_servers)}));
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
