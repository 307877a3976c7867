#include "node/host_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>

#include "config/config_table.h"

namespace ldfs {
namespace {

constexpr const char* kByteOrderMark = "\xEF\xBB\xBF";
constexpr const char* kNoBreakSpace = "\xC2\xA0";

bool is_valid_host(const std::string& host) {
  in6_addr ipv6_address{};
  return inet_pton(AF_INET6, host.c_str(), &ipv6_address) == 1 ||
         std::ranges::all_of(host, [](char character) {
           return absl::ascii_isalnum(character) || absl::StrContains("-._", character);
         });
}

StatusOr<NodePlan> parse_entry(const std::string& entry, uint16_t default_port) {
  const std::vector<std::string> fields =
      absl::StrSplit(entry, absl::ByAnyChar(", \t"), absl::SkipEmpty());
  const std::string first = fields.empty() ? "" : absl::AsciiStrToLower(fields.front());
  const bool has_port = absl::StrContains(first, ':') && !first.ends_with(']');
  const StatusOr<HostAndPort> address =
      parse_address(has_port ? first : fmt::format("{}:{}", first, default_port));
  if (!address.ok() || !is_valid_host(address->host)) {
    return make_error(EINVAL, "{:?} does not start with HOST or HOST:PORT", entry);
  }
  NodePlan node{.address = *address, .failure_domain = address->host};
  for (size_t index = 1; index < fields.size(); ++index) {
    const std::pair<std::string, std::string> setting =
        absl::StrSplit(fields[index], absl::MaxSplits('=', 1));
    const auto& [key, value] = setting;
    if (value.empty() || (key != "domain" && key != "data")) {
      return make_error(EINVAL, "{:?} in {:?} is neither domain=NAME nor data=DIR", fields[index],
                        entry);
    }
    if (value.find_first_of("\"';") != std::string::npos ||
        absl::StrContains(value, kNoBreakSpace)) {
      return make_error(EINVAL, "{:?} in {:?} has a quote, a semicolon or a no-break space",
                        fields[index], entry);
    }
    if (key == "data" && !node.data_directory.empty()) {
      node.additional_data_directories.push_back(value);
    } else {
      (key == "domain" ? node.failure_domain : node.data_directory) = value;
    }
  }
  node.failure_domain = normalize_failure_domain(node.failure_domain);
  return node;
}

StatusOr<std::vector<std::string>> read_entries(const std::string& path) {
  const StatusOr<std::string> text = read_text_file(path);
  if (!text.ok()) return text.status();
  std::vector<std::string> entries;
  for (absl::string_view line :
       absl::StrSplit(absl::StripPrefix(*text, kByteOrderMark), absl::ByAnyChar("\r\n"))) {
    line = absl::StripAsciiWhitespace(line.substr(0, line.find('#')));
    if (!line.empty()) entries.emplace_back(line);
  }
  if (entries.empty()) return make_error(EINVAL, "{:?} lists no host", path);
  return entries;
}

}  // namespace

StatusOr<std::vector<NodePlan>> parse_host_list(const HostList& list) {
  std::vector<std::string> entries = list.entries;
  if (!list.file.empty()) {
    const StatusOr<std::vector<std::string>> file_entries = read_entries(list.file);
    if (!file_entries.ok()) return file_entries.status();
    entries.insert(entries.end(), file_entries->begin(), file_entries->end());
  }
  std::vector<NodePlan> nodes;
  for (const std::string& entry : entries) {
    StatusOr<NodePlan> node = parse_entry(entry, list.default_port);
    if (!node.ok()) return node.status();
    nodes.push_back(std::move(*node));
  }
  return nodes;
}

}  // namespace ldfs
