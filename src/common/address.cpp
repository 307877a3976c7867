#include "common/address.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

namespace ldfs {

StatusOr<HostAndPort> parse_address(const std::string& address) {
  if (const size_t colon_index = address.rfind(':'); colon_index != std::string::npos) {
    std::string host = address.substr(0, colon_index);
    const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
    if (is_ipv6) host = host.substr(1, host.size() - 2);
    const std::string_view punctuation = is_ipv6 ? ".-_:%" : ".-_";
    const bool is_host_valid = !host.empty() && std::ranges::all_of(host, [&](char character) {
      return absl::ascii_isalnum(character) || punctuation.find(character) != std::string::npos;
    });
    uint16_t port = 0;
    const char* end = address.data() + address.size();
    const auto parsed = std::from_chars(address.data() + colon_index + 1, end, port);
    if (is_host_valid && parsed.ec == std::errc() && parsed.ptr == end) {
      return HostAndPort{host, port};
    }
  }
  return make_error(EINVAL, "invalid address {:?}: expected HOST:PORT or [IPV6]:PORT", address);
}

std::string format_address(const std::string& host, int port) {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? "[" + host + "]" : host, port);
}

}  // namespace ldfs
