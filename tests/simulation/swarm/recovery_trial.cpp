#include "simulation/swarm/recovery_trial.h"

#include "common/probe.h"
#include "simulation/harness/manager_loss.h"

namespace ldfs {
namespace {

using enum check::OperationKind;

bool has_succeeded(const check::History& history, InodeId inode, check::OperationKind kind) {
  return std::ranges::any_of(history.operations, [&](const check::Operation& call) {
    return call.inode == inode && call.kind == kind && call.error == 0;
  });
}

Status move_found_files(Simulator& simulator, NamespaceClient& names,
                        const std::string& directory) {
  if (directory.empty()) return OkStatus();
  while (true) {
    const auto page = simulator.run_task(names.read_directory({}, {directory}, ""));
    LDFS_RETURN_IF_ERROR(page.status());
    if (page->entries.empty()) return simulator.run_task(names.remove_directory({}, {directory}));
    hit_probe<"fault.file_in_lost_and_found">();
    for (const auto& [name, attributes] : page->entries) {
      LDFS_RETURN_IF_ERROR(simulator.run_task(names.rename_entry(
          {}, {fmt::format("{}/{}", directory, name)}, {"/file-found-" + name})));
    }
  }
}

Status reconcile_history(SimulatedCluster& cluster, ClientNode& client) {
  Simulator& simulator = cluster.get_simulator();
  const check::History& history = cluster.get_recorder().get_history();
  std::map<InodeId, std::string> names;
  for (std::string last_name;;) {
    const auto page =
        simulator.run_task(client.get_namespace().read_directory({}, {"/"}, last_name));
    LDFS_RETURN_IF_ERROR(page.status());
    for (const auto& [name, attributes] : page->entries) {
      names[attributes.layout.inode] = last_name = name;
    }
    if (!page->has_more) break;
  }
  for (const auto& [inode, stripe_size] : history.stripe_sizes) {
    if (names.contains(inode) && has_succeeded(history, inode, kUnlink)) {
      // No server had heard of the deletion. The file must be whole, as after an unlink that
      // failed.
      hit_probe<"fault.unlink_undone">();
      cluster.get_recorder().mark_as_failed(inode, kUnlink);
    } else if (!names.contains(inode) && !has_succeeded(history, inode, kWrite) &&
               !has_succeeded(history, inode, kAppend) &&
               !has_succeeded(history, inode, kTruncate)) {
      client.record_call(inode, {.kind = kUnlink}).finish(OkStatus());
    }
  }
  return OkStatus();
}

void cycle_server_power(SimulatedCluster& cluster) {
  for (ServerNode& server : cluster.get_servers()) server.lose_power();
  for (ServerNode& server : cluster.get_servers()) server.start();
}

}  // namespace

Status run_recovery_trial(SimulatedCluster& cluster) {
  Simulator& simulator = cluster.get_simulator();
  for (ClientNode& client : cluster.get_clients()) client.kill();
  lose_manager_data(cluster);
  if (simulator.get_random().draw_bool()) cycle_server_power(cluster);
  const StatusOr<RecoveredState> state = recover_managers(cluster);
  LDFS_RETURN_IF_ERROR(add_context(state.status(), "recovery of the managers"));
  for (ClientNode& client : cluster.get_clients()) client.start();
  ClientNode& client = cluster.get_clients().front();
  LDFS_RETURN_IF_ERROR(
      move_found_files(simulator, client.get_namespace(), state->names.found_directory));
  return reconcile_history(cluster, client);
}

Status run_rollback_trial(SimulatedCluster& cluster, MessageProxy& proxy) {
  Simulator& simulator = cluster.get_simulator();
  simulator.run_for(2s);  // Makes the servers' map revisions durable.
  for (ClientNode& client : cluster.get_clients()) client.kill();
  lose_manager_data(cluster);
  // The first registration hides its revision from the manager, so the server must refuse the map.
  proxy.add_observer({MessageType::kRegisterServer},
                     [is_first = true](ObservedMessage& message) mutable {
                       if (!std::exchange(is_first, false)) return;
                       auto request = message.decode_body<RegisterServerRequest>();
                       request.map_revision = 0;
                       message.body = encode_message(request);
                     });
  for (ManagerNode& manager : cluster.get_managers()) manager.start();
  simulator.run_for(100ms);
  cycle_server_power(cluster);
  LDFS_RETURN_IF_ERROR(add_context(cluster.wait_for_status([&](const ClusterStatus&) {
    return get_errno(simulator.run_task(cluster.call_manager(LookupRequest{})).status()) == EIO;
  }),
                                   "the managers have not detected the loss of their data"));
  return run_recovery_trial(cluster);
}

}  // namespace ldfs
