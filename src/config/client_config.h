#pragma once

#include <string>
#include <vector>

#include "protocol/credential.h"

namespace ldfs {

struct ClientConfig {
  std::vector<std::string> manager_addresses;
  Credential credential;
  Duration timeout = 60s;   // Of one call.
  std::string client_name;  // "NODE:PID", as `ldfs top` shows it.
  std::string job_name;     // Of this process. A mount uses that of each opener.
};

// Returns `path` unless it is empty, else $LDFS_CONFIG, else /etc/ldfs/client.toml.
std::string resolve_client_config_path(const std::string& path);
// Loads the file resolve_client_config_path(`path`).
StatusOr<ClientConfig> load_client_config(const std::string& path);
// Returns the contents of a configuration file, which include the credential's secret.
std::string format_client_config(const ClientConfig& config);

}  // namespace ldfs
