// `ldfs server run`, `ldfs manager run` and `ldfs manager remove`.
#include "cli/commands.h"
#include "cli/loop_action.h"
#include "common/log.h"
#include "common/release.h"
#include "etcd/launcher_client.h"
#include "node/daemon.h"

namespace ldfs::cli {
namespace {

template <typename Config>
void add_run_command(Command group, const std::string& role,
                     StatusOr<Config> (*load_config)(const std::filesystem::path&),
                     Status (*run_node)(EventLoop&, const Config&)) {
  Command command =
      group.add_command("run", fmt::format("Run a {} in the foreground, until SIGTERM", role),
                        fmt::format("ldfs {0} run --config /etc/ldfs/{0}-0/{0}.toml", role));
  auto& data_directory = command.create_arguments<std::string>();
  command
      .add_option("--data-directory", &data_directory,
                  "Overrides data_directory of the configuration file")
      .set_value_name("DIR");
  command.set_action(make_loop_action([=, &data_directory](EventLoop& loop,
                                                           const GlobalOptions& options) {
    if (options.config_path.empty()) {
      return make_usage_error(fmt::format("--config is required: the node's {}.toml", role));
    }
    StatusOr<Config> config = load_config(options.config_path);
    if (!config.ok()) return config.status();
    if (!data_directory.empty()) config->data_directory = data_directory;
    set_log_sink(write_to_stderr);
    log_info("starting ldfs {} {} on {:?}", get_release().version, role, config->data_directory);
    return run_node(loop, *config);
  }));
}

Status remove_manager(EventLoop& loop, const GlobalOptions& options, const std::string& name) {
  const StatusOr<ClusterConfig> cluster = load_cluster_config_beside(options.config_path);
  if (!cluster.ok()) return cluster.status();
  const std::vector<etcd::ManagerEndpoints> managers = get_manager_endpoints(*cluster);
  if (std::ranges::count(managers, name, &etcd::ManagerEndpoints::name) == 0) {
    return make_error(ENOENT, "no manager is named {:?}; expected manager-0 to {}", name,
                      managers.back().name);
  }
  etcd::LauncherClient launchers(loop.get_runtime(), cluster->key, managers);
  const StatusOr<size_t> count = loop.run_task(launchers.remove_manager(name));
  if (!count.ok()) return count.status();
  fmt::print("{} is removed until it starts again; {} of {} other managers recorded that\n", name,
             *count, managers.size() - 1);
  return OkStatus();
}

}  // namespace

void add_node_commands(Command root) {
  Command server = root.add_command("server", "Run, drain or remove a storage server",
                                    "ldfs server run --config /etc/ldfs/server-0/server.toml");
  add_run_command(server, "server", load_server_config, run_server);

  Command manager = root.add_command("manager", "Run, remove or recover a manager",
                                     "ldfs manager run --config /etc/ldfs/manager-0/manager.toml");
  add_run_command(manager, "manager", load_manager_config, run_manager);
  add_recover_command(manager);

  Command remove = manager.add_command(
      "remove", "Declare a stopped manager's disk lost, so that the others do not wait for it",
      "ldfs manager remove manager-2 --config /etc/ldfs/manager-0/manager.toml");
  auto& name = remove.create_arguments<std::string>();
  remove.add_option("NAME", &name, "The manager's name").set_required();
  remove.set_action(make_loop_action([&name](EventLoop& loop, const GlobalOptions& options) {
    return remove_manager(loop, options, name);
  }));
}

}  // namespace ldfs::cli
