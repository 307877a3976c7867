// `ldfs status` and `ldfs df`.

#include "cli/admin/admin_session.h"
#include "cli/commands.h"
#include "cli/json_output.h"
#include "cli/table_output.h"
#include "common/units.h"

namespace ldfs::cli {
namespace {

using Json = nlohmann::ordered_json;
std::string get_manager_state(const ManagerAnswer& manager) {
  if (manager.is_credential_refused() || manager.is_release_refused()) return "unknown";
  if (manager.is_removed) return "removed";
  if (!manager.status.ok()) return manager.is_running ? "unready" : "down";
  return manager.status->is_leader ? "leader" : "up";
}

// Empty if the manager has not answered.
std::string get_manager_version(const ManagerAnswer& manager) {
  return manager.status.ok() ? manager.status->manager_version : "";
}

template <typename Space>
Json add_space(Json object, const Space& space) {
  object["capacity_bytes"] = space.capacity_bytes;
  object["used_bytes"] = space.used_bytes;
  object["available_bytes"] = space.available_bytes;
  return object;
}

Json convert_to_json(const ClusterReport& report) {
  const ClusterStatus& status = report.status;
  Json object = add_space({{"health", get_name(status.health)},
                           {"replicas", status.replicas},
                           {"feature_level", status.feature_level},
                           {"map_revision", status.map_revision},
                           {"metadata_bytes", status.metadata_bytes},
                           {"metadata_limit_bytes", status.metadata_limit_bytes},
                           {"failover_count", status.failover_count},
                           {"backfill_remaining_bytes", status.backfill_remaining_bytes}},
                          status);
  for (const auto& [name, count] : status.groups.list_by_name()) object["groups"][name] = count;
  object["groups"]["total"] = status.groups.total;
  for (const char* key : {"managers", "servers", "problems"}) object[key] = Json::array();
  for (const ManagerAnswer& manager : report.managers) {
    object["managers"].push_back({{"name", manager.name},
                                  {"address", manager.address},
                                  {"state", get_manager_state(manager)},
                                  {"version", get_manager_version(manager)}});
  }
  for (const ServerStatus& server : status.servers) {
    object["servers"].push_back(add_space({{"name", server.name},
                                           {"address", server.address},
                                           {"failure_domain", server.failure_domain},
                                           {"state", get_name(server.state)},
                                           {"mode", get_name(server.mode)},
                                           {"version", server.version},
                                           {"primary_count", server.primary_count},
                                           {"member_count", server.member_count},
                                           {"holder_count", server.holder_count},
                                           {"cell_position_count", server.cell_position_count},
                                           {"live_bytes", server.live_bytes}},
                                          server));
  }
  for (const auto& [description, remedy] : status.problems) {
    object["problems"].push_back({{"description", description}, {"remedy", remedy}});
  }
  return object;
}

void print_summary(const ClusterStatus& status) {
  fmt::print("groups:   {} with {} replicas", status.groups.total, status.replicas);
  for (const auto& [name, count] : status.groups.list_by_name()) {
    if (count != 0) fmt::print(", {} {}", count, name);
  }
  fmt::print("\nspace:    {} used and {} available of {}, counting all copies\n",
             format_size(status.used_bytes), format_size(status.available_bytes),
             format_size(status.capacity_bytes));
  fmt::print("metadata: {} of {}\n", format_size(status.metadata_bytes),
             format_size(status.metadata_limit_bytes));
  fmt::print("features: level {}\n", status.feature_level);
  if (status.backfill_remaining_bytes == 0) return;
  fmt::print("backfill: {} left to copy\n", format_size(status.backfill_remaining_bytes));
}

void print_nodes(const ClusterReport& report) {
  Table managers{{"MANAGER", "ADDRESS", "STATE", "VERSION"}};
  for (const ManagerAnswer& manager : report.managers) {
    managers.push_back(
        {manager.name, manager.address, get_manager_state(manager), get_manager_version(manager)});
  }
  Table servers{{"SERVER", "ADDRESS", "DOMAIN", "STATE", "MODE", "GROUPS", "PRIMARY", "DATA",
                 "USED", "AVAILABLE", "VERSION"}};
  for (const ServerStatus& server : report.status.servers) {
    servers.push_back({server.name, server.address, server.failure_domain, get_name(server.state),
                       get_name(server.mode), std::to_string(server.member_count),
                       std::to_string(server.primary_count), format_size(server.live_bytes),
                       format_size(server.used_bytes), format_size(server.available_bytes),
                       server.version});
  }
  std::ranges::sort(servers.begin() + 1, servers.end(), {}, [](const auto& row) {
    return std::pair(row.front().size(), row.front());  // "server-9" before "server-10".
  });
  for (const Table* table : {&managers, &servers}) {
    fmt::print("\n");
    print_table(*table);
  }
}

Task<Status> show_status(AdminSession& session, bool is_json) {
  const ClusterReport report = co_await session.fetch_report();
  if (is_json) {
    print_json(convert_to_json(report));
    co_return report.error;
  }
  fmt::print("health:   {}\n", get_name(report.status.health));
  if (report.error.ok()) {
    print_summary(report.status);
    print_nodes(report);
  }
  for (const auto& [description, remedy] : report.status.problems) {
    fmt::print("\nproblem:  {}\nremedy:   {}\n", description, remedy);
  }
  co_return report.error;
}

Task<Status> show_space(AdminSession& session, bool is_json) {
  const ClusterReport report = co_await session.fetch_report();
  LDFS_CO_RETURN_IF_ERROR(report.error);
  const ClusterStatus& status = report.status;
  if (is_json) {
    print_json(add_space({{"replicas", status.replicas}, {"writable_bytes", status.writable_bytes}},
                         status));
  } else {
    print_table({{"CAPACITY", "USED", "AVAILABLE", "REPLICAS", "WRITABLE"},
                 {format_size(status.capacity_bytes), format_size(status.used_bytes),
                  format_size(status.available_bytes), std::to_string(status.replicas),
                  format_size(status.writable_bytes)}});
  }
  co_return OkStatus();
}

}  // namespace

void add_status_commands(Command root) {
  Command status = root.add_command(
      "status", "Show the cluster's health, its nodes, and what is wrong", "ldfs status --json");
  status.enable_json();
  status.set_action(make_admin_action(show_status));

  Command space = root.add_command(
      "df", "Show the space on all servers, and how much file data still fits", "ldfs df");
  space.enable_json();
  space.set_action(make_admin_action(show_space));
}

}  // namespace ldfs::cli
