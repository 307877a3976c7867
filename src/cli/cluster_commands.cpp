// `ldfs cluster up`, `start`, `down` and `init`.
#include <absl/strings/str_join.h>

#include "cli/commands.h"
#include "cli/loop_action.h"
#include "node/host_list.h"
#include "node/local_cluster.h"

namespace ldfs::cli {
namespace {

namespace fs = std::filesystem;

const std::string& add_directory_argument(Command command) {
  auto& directory = command.create_arguments<std::string>();
  command.add_option("DIR", &directory, "The cluster's directory").set_required();
  return directory;
}

void add_storage_options(Command command, uint32_t& replicas, uint64_t& capacity_bytes) {
  command.add_option("--replicas", &replicas, "Copies of each byte (default 2)")
      .set_range(1, kMaxReplicas);
  command.add_size_option("--capacity", &capacity_bytes,
                          "Space for each server (default: what its file system can hold)");
}

void add_up_command(Command cluster) {
  Command command = cluster.add_command(
      "up", "Create a cluster on this machine, or restart its stopped nodes",
      "ldfs cluster up demo --servers 8 --capacity 4GiB\nexport LDFS_CONFIG=demo/client.toml");
  const std::string& directory = add_directory_argument(command);
  auto& options = command.create_arguments<LocalClusterOptions>();
  auto& timeout = command.create_arguments<Duration>() = 60s;
  command
      .add_option("--servers", &options.server_count,
                  "Storage servers (default 4); a larger number adds to an existing cluster")
      .set_range(1, kMaxServerCount);
  command.add_option("--managers", &options.manager_count, "Managers (default 1)")
      .set_choices({"1", "3", "5"});
  add_storage_options(command, options.replicas, options.capacity_bytes);
  command.add_duration_option("--timeout", &timeout, "How long to wait until the cluster serves");
  command.set_action(make_loop_action([&](EventLoop& loop, const GlobalOptions&) {
    LDFS_RETURN_IF_ERROR(start_local_cluster(loop, directory, options, timeout));
    fmt::print("The cluster is up. Its client configuration is {}\n",
               (fs::absolute(directory) / kClientConfigName).string());
    return OkStatus();
  }));
}

void add_start_command(Command cluster) {
  Command command =
      cluster.add_command("start", "Start one stopped node of a cluster on this machine",
                          "ldfs cluster start demo server-2");
  const std::string& directory = add_directory_argument(command);
  auto& name = command.create_arguments<std::string>();
  command.add_option("NAME", &name, "The node's name").set_required();
  command.set_action([&](const GlobalOptions&) { return start_local_node(directory, name); });
}

void add_down_command(Command cluster) {
  Command command = cluster.add_command("down", "Stop a cluster on this machine and keep its data",
                                        "ldfs cluster down demo");
  const std::string& directory = add_directory_argument(command);
  command.set_action([&](const GlobalOptions&) { return stop_local_cluster(directory); });
}

struct InitArguments {
  HostList managers{.default_port = 7400};
  HostList servers{.default_port = 7410};
  uint32_t replicas = 0;
  uint64_t capacity_bytes = 0;
  std::string data_root = "/var/lib/ldfs";
};

// Failover needs a majority of the managers. Of three, one rack and one more host take that away.
void suggest_five_managers(const DeploymentPlan& plan) {
  constexpr size_t kManagerCount = 5;
  // A domain with one server is a host, not a rack.
  std::map<std::string_view, size_t> server_counts;
  for (const NodePlan& server : plan.servers) ++server_counts[server.failure_domain];
  const size_t rack_count = std::ranges::count_if(
      server_counts, [](const auto& entry) { return !entry.first.empty() && entry.second > 1; });
  if (rack_count < kManagerCount || plan.managers.empty() ||
      plan.managers.size() >= kManagerCount) {
    return;
  }
  fmt::print(
      "The servers are in {} racks, but the number of managers is {}. Repeat this command with "
      "five\n"
      "managers in different racks, so that failover survives the loss of a rack and of one "
      "more.\n",
      rack_count, plan.managers.size());
}

Status initialize_cluster(const fs::path& directory, const InitArguments& arguments,
                          Random& random) {
  const auto managers = parse_host_list(arguments.managers);
  const auto servers = parse_host_list(arguments.servers);
  for (const Status& status : {managers.status(), servers.status()}) {
    if (!status.ok()) return make_usage_error(get_message(status));
  }
  const DeploymentPlan plan{*managers, *servers, arguments.replicas, arguments.capacity_bytes,
                            arguments.data_root};
  const StatusOr<std::vector<std::string>> names = write_deployment(directory, plan, random);
  if (!names.ok()) return names.status();
  suggest_five_managers(plan);
  if (names->empty()) {
    fmt::print("{} already has these nodes.\n", directory.string());
    return OkStatus();
  }
  fmt::print(
      "Wrote to {}: {}\n"
      "Copy each of these directories to /etc/ldfs on its host, owned by the user ldfs, and start\n"
      "ldfs-manager@N or ldfs-server@N there. {} has the administrator's credential.\n",
      directory.string(), absl::StrJoin(*names, " "), (directory / kClientConfigName).string());
  return OkStatus();
}

void add_init_command(Command cluster) {
  Command command = cluster.add_command(
      "init", "Write keys and configuration for real hosts; on an existing DIR, add to them",
      "ldfs cluster init site --manager=admin{1..3} --server=store{01..64}\n"
      "ldfs cluster init site --server store65,domain=rack9,data=/mnt/nvme/ldfs");
  const std::string& directory = add_directory_argument(command);
  auto& arguments = command.create_arguments<InitArguments>();
  command
      .add_option("--manager", &arguments.managers.entries,
                  "HOST[:PORT][,data=DIR] of a manager; give three, five for five or more racks, "
                  "or one for a trial")
      .set_value_name("NODE");
  command
      .add_option("--server", &arguments.servers.entries,
                  "HOST[:PORT][,domain=NAME][,data=DIR] of a server; the domain defaults to HOST")
      .set_value_name("NODE");
  command
      .add_option("--servers-file", &arguments.servers.file, "A file with one server on each line")
      .set_value_name("FILE");
  add_storage_options(command, arguments.replicas, arguments.capacity_bytes);
  command.add_option("--manager-port", &arguments.managers.default_port,
                     "Default first of a manager's five ports");
  command.add_option("--server-port", &arguments.servers.default_port,
                     "Default first of a server's two ports");
  command
      .add_option("--data-root", &arguments.data_root,
                  "A node's default data directory is DIR/NAME")
      .set_value_name("DIR");
  command.set_action(make_loop_action([&](EventLoop& loop, const GlobalOptions&) {
    return initialize_cluster(directory, arguments, loop.get_runtime().random);
  }));
}

}  // namespace

void add_cluster_commands(Command root) {
  Command cluster = root.add_command("cluster", "Create, start, stop and upgrade clusters",
                                     "ldfs cluster up demo");
  add_up_command(cluster);
  add_start_command(cluster);
  add_down_command(cluster);
  add_init_command(cluster);
  add_upgrade_command(cluster);
}

}  // namespace ldfs::cli
