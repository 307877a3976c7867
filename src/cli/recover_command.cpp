// `ldfs manager recover`.
#include "cli/commands.h"
#include "cli/json_output.h"
#include "cli/loop_action.h"
#include "common/log.h"
#include "etcd/cluster_creation.h"
#include "etcd/launcher_client.h"
#include "manager/recovery/manager_recovery.h"
#include "node/node_config.h"

namespace ldfs::cli {
namespace {

struct RecoverArguments {
  std::string data_directory;
  std::vector<std::string> omitted_servers;
  Duration timeout = RecoveryOptions{}.timeout;
};

void print_summary(const RecoveredState& state, bool is_json) {
  if (is_json) {
    print_json({{"servers", state.server_count}, {"has_names", state.has_names}});
    return;
  }
  fmt::print("read {} servers\n", state.server_count);
  if (!state.has_names) fmt::print("no server knows a namespace, so no names are restored\n");
  fmt::print("start all managers now\n");
}

Status recover_managers(EventLoop& loop, const GlobalOptions& options,
                        const RecoverArguments& arguments) {
  if (options.config_path.empty()) {
    return make_usage_error("--config is required: the manager.toml of this host");
  }
  const StatusOr<ManagerConfig> config = load_manager_config(options.config_path);
  LDFS_RETURN_IF_ERROR(config.status());
  const ManagerOptions& manager = config->manager;
  set_log_sink(write_to_stderr);

  etcd::LauncherClient peers(loop.get_runtime(), manager.cluster_key, config->launcher.peers);
  if (const auto reports = loop.run_task(peers.collect_reports()); !reports.empty()) {
    return make_error(EBUSY, "{} is running; stop all managers first", reports.front().name);
  }
  auto directory = etcd::DataDirectory::open(
      arguments.data_directory.empty() ? config->data_directory : arguments.data_directory,
      manager.cluster_key.cluster_id, manager.name);
  LDFS_RETURN_IF_ERROR(directory.status());

  StatusOr<RecoveredState> state = loop.run_task(recover_manager_state(
      loop.get_runtime(), {manager.cluster_key,
                           manager.listen_address,
                           {arguments.omitted_servers.begin(), arguments.omitted_servers.end()},
                           arguments.timeout,
                           manager.replicas}));
  LDFS_RETURN_IF_ERROR(state.status());
  LDFS_RETURN_IF_ERROR(loop.run_task(etcd::create_cluster(loop, config->launcher, *directory,
                                                          std::move(state->contents),
                                                          state->map_revision, state->ballot)));
  print_summary(*state, options.is_json);
  return OkStatus();
}

}  // namespace

void add_recover_command(Command manager) {
  Command command = manager.add_command(
      "recover", "Rebuild the managers' lost or old data from the servers; stop all managers first",
      "ldfs manager recover --config /etc/ldfs/manager-0/manager.toml");
  auto& arguments = command.create_arguments<RecoverArguments>();
  command
      .add_option("--without-server", &arguments.omitted_servers,
                  "Proceed without this lost server; may be repeated")
      .set_value_name("NAME");
  command
      .add_option("--data-directory", &arguments.data_directory,
                  "Overrides data_directory of the configuration file")
      .set_value_name("DIR");
  command.add_duration_option("--timeout", &arguments.timeout, "How long to wait for a server");
  command.enable_json();
  command.set_action(make_loop_action([&arguments](EventLoop& loop, const GlobalOptions& options) {
    return recover_managers(loop, options, arguments);
  }));
}

}  // namespace ldfs::cli
