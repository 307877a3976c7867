#include "config/client_config.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstdlib>

#include "common/units.h"
#include "config/config_table.h"
#include "config/job_name.h"

namespace ldfs {
namespace {

// The files that releases up to 0.4.0 generate have `payload_route = "forward"`.
void check_payload_route(ConfigTable& root) {
  if (absl::EqualsIgnoreCase(root.get_string("payload_route", "forward"), "forward")) return;
  root.reject_value("payload_route",
                    "the \"direct\" route has been removed, and only \"forward\" remains; "
                    "delete this key");
}

Credential read_credential(ConfigTable table) {
  Credential credential{
      .identity = {.cluster_id = table.get_id("cluster_id"),
                   .credential_id = table.get_id("id"),
                   .role = static_cast<Role>(table.get_choice("role", kRoleNames)),
                   .uid = table.get_integer("uid", 0, UINT32_MAX),
                   .gids = table.get_integers("gids")},
      .secret = table.get_secret("secret"),
      .cluster_public_key = table.get_secret("cluster_public_key")};
  if (credential.identity.gids.size() > kMaxCredentialGids) {
    table.reject_value("gids", fmt::format("expected at most {} groups", kMaxCredentialGids));
  }
  if (table.has_key("expires")) {
    const StatusOr<Duration> time = parse_time(table.get_string("expires"));
    if (!time.ok()) table.reject_value("expires", get_message(time.status()));
    credential.identity.expiry_time = time.value_or(0s);
  }
  return credential;
}

std::string read_node_name(ConfigTable& root) {
  utsname system{};
  uname(&system);
  std::string name = root.get_string("node_name", std::data(system.nodename));
  if (name.size() > kMaxNodeNameLength) {
    root.reject_value("node_name", fmt::format("expected at most {} bytes", kMaxNodeNameLength));
  }
  return name;
}

}  // namespace

std::string resolve_client_config_path(const std::string& path) {
  if (!path.empty()) return path;
  const char* variable = std::getenv("LDFS_CONFIG");
  return variable && *variable != '\0' ? variable : "/etc/ldfs/client.toml";
}

StatusOr<ClientConfig> load_client_config(const std::string& path) {
  ClientConfig config;
  config.job_name = find_job_name([](const char* name) {
    const char* value = std::getenv(name);
    return std::string_view(value ? value : "");
  });
  const auto read_root = [&config](ConfigTable root) {
    config.manager_addresses = root.get_addresses("managers");
    config.timeout = root.get_duration("timeout", config.timeout);
    if (config.timeout < 1ms) root.reject_value("timeout", "expected at least 1ms");
    check_payload_route(root);
    config.client_name = fmt::format("{}:{}", read_node_name(root), getpid());
    config.credential = read_credential(root.get_table("credential"));
  };
  Status status = ConfigTable::read_file(resolve_client_config_path(path), read_root);
  if (status.ok()) return config;
  if (!path.empty() || get_errno(status) != ENOENT) return status;
  return make_error(ENOENT, "{}; set LDFS_CONFIG to the path of the cluster's client.toml",
                    get_message(status));
}

std::string format_client_config(const ClientConfig& config) {
  const Identity& identity = config.credential.identity;
  const std::string expiry_line =
      identity.expiry_time ? fmt::format("expires = \"{}\"\n", format_time(*identity.expiry_time))
                           : "";
  return fmt::format(
      R"(# ldfs client configuration. Whoever can read this file has the access of its credential.
managers = {}
timeout = "{}"

# The secret signs the other values, so changing one makes the credential invalid.
[credential]
cluster_id = {}
id = {}
role = "{}"
uid = {}
gids = [{}]
{}secret = {}
cluster_public_key = {}
)",
      format_toml_strings(config.manager_addresses), format_duration(config.timeout),
      format_toml_id(identity.cluster_id), format_toml_id(identity.credential_id),
      kRoleNames.at(static_cast<size_t>(identity.role)), identity.uid,
      fmt::join(identity.gids, ", "), expiry_line, format_toml_secret(config.credential.secret),
      format_toml_secret(config.credential.cluster_public_key));
}

}  // namespace ldfs
