#pragma once

#include <string>
#include <vector>

#include "protocol/credential.h"

namespace ldfs {

enum class PayloadRoute : uint8_t {
  kForward,  // The client sends the payload to the primary, which forwards it.
  kDirect,   // The client sends the payload to every member.
};

struct ClientConfig {
  std::vector<std::string> manager_addresses;
  Credential credential;
  Duration timeout = 60s;  // Of one call.
  PayloadRoute payload_route = PayloadRoute::kForward;
  std::string client_name;  // "NODE:PID", as `ldfs top` shows it.
};

// Returns `path` unless it is empty, else $LDFS_CONFIG, else /etc/ldfs/client.toml.
std::string resolve_client_config_path(const std::string& path);
// Loads the file resolve_client_config_path(`path`).
StatusOr<ClientConfig> load_client_config(const std::string& path);
// Returns the contents of a configuration file, which include the credential's secret.
std::string format_client_config(const ClientConfig& config);

}  // namespace ldfs
