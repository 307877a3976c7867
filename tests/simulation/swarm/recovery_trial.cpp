#include "simulation/swarm/recovery_trial.h"

#include <absl/strings/str_join.h>

#include "common/probe.h"
#include "simulation/harness/manager_loss.h"
#include "simulation/swarm/dishonest_client.h"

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
  while (true) {
    const auto page = simulator.run_task(names.read_directory({}, {directory}, ""));
    if (get_errno(page.status()) == ENOENT) return OkStatus();
    LDFS_RETURN_IF_ERROR(page.status());
    if (page->entries.empty()) return simulator.run_task(names.remove_directory({}, {directory}));
    hit_probe<"fault.file_in_lost_and_found">();
    for (const auto& [name, attributes] : page->entries) {
      // The history has none of the dishonest client's writes to its own files.
      const std::string prefix = attributes.uid == kDishonestUid ? "/dishonest" : "/file";
      LDFS_RETURN_IF_ERROR(simulator.run_task(names.rename_entry(
          {}, {fmt::format("{}/{}", directory, name)}, {prefix + "-found-" + name})));
    }
  }
}

// Returns the path of each file in the root directory.
StatusOr<std::map<InodeId, std::string>> list_paths(Simulator& simulator, NamespaceClient& names) {
  std::map<InodeId, std::string> paths;
  for (std::string last_name;;) {
    const auto page = simulator.run_task(names.read_directory({}, {"/"}, last_name));
    LDFS_RETURN_IF_ERROR(page.status());
    for (const auto& [name, attributes] : page->entries) {
      last_name = name;
      paths[attributes.layout.inode] = "/" + name;
    }
    if (!page->has_more) return paths;
  }
}

// Fails if an acknowledged create, rename or unlink is undone.
Status check_acknowledged_names(HistoryRecorder& recorder,
                                const std::map<InodeId, std::string>& paths) {
  const check::History& history = recorder.get_history();
  for (const auto& [inode, possible_paths] : recorder.get_possible_paths()) {
    const auto is_unlink = [&](const check::Operation& call) {
      return call.inode == inode && call.kind == kUnlink;
    };
    const auto path = paths.find(inode);
    if (path == paths.end()) {
      if (std::ranges::any_of(history.operations, is_unlink)) continue;
      return make_error(EIO, "the recovery has lost inode {}, whose path was {}", inode,
                        absl::StrJoin(possible_paths, " or "));
    }
    if (has_succeeded(history, inode, kUnlink) || !possible_paths.contains(path->second)) {
      return make_error(EIO,
                        "the recovery has undone a create, rename or unlink: inode {} is at {}",
                        inode, path->second);
    }
  }
  hit_probe<"fault.recovered_names_checked">();
  return OkStatus();
}

// Records the loss of the changes that were not acknowledged, or that found the servers full.
void reconcile_history(HistoryRecorder& recorder, ClientNode& client,
                       const std::map<InodeId, std::string>& paths) {
  const check::History& history = recorder.get_history();
  for (const auto& [inode, stripe_size] : history.stripe_sizes) {
    if (paths.contains(inode) && has_succeeded(history, inode, kUnlink)) {
      // No server had heard of the deletion. The file must be whole, as after an unlink that
      // failed.
      hit_probe<"fault.unlink_undone">();
      recorder.mark_as_failed(inode, kUnlink);
    } else if (!paths.contains(inode) && !has_succeeded(history, inode, kWrite) &&
               !has_succeeded(history, inode, kAppend) &&
               !has_succeeded(history, inode, kTruncate)) {
      client.record_call(inode, {.kind = kUnlink}).finish(OkStatus());
    }
  }
}

void cycle_server_power(SimulatedCluster& cluster) {
  for (ServerNode& server : cluster.get_servers()) server.lose_power();
  for (ServerNode& server : cluster.get_servers()) server.start();
}

}  // namespace

Status run_recovery_trial(SimulatedCluster& cluster) {
  Simulator& simulator = cluster.get_simulator();
  // The managers acknowledge changes that the journal lacks only after they have written this key.
  const bool had_full_servers =
      simulator.get_database().get_entries().contains("namespace/unstored_change");
  for (ClientNode& client : cluster.get_clients()) client.kill();
  lose_manager_data(cluster);
  if (simulator.get_random().draw_bool()) cycle_server_power(cluster);
  const StatusOr<RecoveredState> state = recover_managers(cluster);
  LDFS_RETURN_IF_ERROR(add_context(state.status(), "recovery of the managers"));
  for (ClientNode& client : cluster.get_clients()) client.start();
  ClientNode& client = cluster.get_clients().front();
  LDFS_RETURN_IF_ERROR(move_found_files(simulator, client.get_namespace(), "/lost+found"));
  const auto paths = list_paths(simulator, client.get_namespace());
  LDFS_RETURN_IF_ERROR(paths.status());
  if (!had_full_servers)
    LDFS_RETURN_IF_ERROR(check_acknowledged_names(cluster.get_recorder(), *paths));
  reconcile_history(cluster.get_recorder(), client, *paths);
  return OkStatus();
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
