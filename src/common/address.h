#pragma once

#include <cstdint>
#include <string>

#include "common/status.h"

namespace ldfs {

struct HostAndPort {
  std::string host;  // Without the brackets of an IPv6 address.
  uint16_t port = 0;
};

// Accepts "HOST:PORT" and "[IPV6]:PORT".
StatusOr<HostAndPort> parse_address(const std::string& address);
std::string format_address(const std::string& host, int port);

}  // namespace ldfs
