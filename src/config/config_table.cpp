#include "config/config_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <filesystem>
#include <list>
#include <set>
#include <sstream>

#include "common/address.h"
#include "common/local_file.h"
#include "common/units.h"

namespace ldfs {
namespace {

constexpr size_t kMaxFileBytes = kMiB;
// toml++ limits the nesting of values, but recurses without a limit on the parts of a dotted key.
constexpr ptrdiff_t kMaxDotsPerLine = 256;

StatusOr<toml::table> parse_text(const std::string& text, const std::string& path) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (std::ranges::count(line, '.') > kMaxDotsPerLine) {
      return make_error(EINVAL, "{}: a line has more than {} dots", path, kMaxDotsPerLine);
    }
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(EINVAL,
                      "{}:{}: invalid TOML: {} (note that a value such as \"30s\" needs quotes)",
                      path, error.source().begin.line, error.description());
  }
}

StatusOr<std::string> convert_string(const toml::node& node) {
  const auto text = node.value_exact<std::string>();
  if (text && !text->empty() && text->find('\0') == std::string::npos) return *text;
  return make_error(EINVAL, "expected a non-empty string in quotes");
}

StatusOr<std::string> convert_address(const toml::node& node) {
  auto address = convert_string(node);
  if (!address.ok()) return address;
  absl::StripAsciiWhitespace(&*address);
  LDFS_RETURN_IF_ERROR(parse_address(*address).status());
  return address;
}

StatusOr<uint32_t> convert_integer(const toml::node& node, uint32_t minimum, uint32_t maximum) {
  const auto value = node.value_exact<int64_t>();
  if (value && *value >= minimum && *value <= maximum) return *value;
  return make_error(EINVAL, "expected an integer from {} to {}, without quotes", minimum, maximum);
}

// Returns the bytes that a string of hexadecimal digits encodes.
StatusOr<std::string> convert_hexadecimal(const toml::node& node, size_t byte_count) {
  const std::string text = node.value_or(std::string());
  if (text.size() == 2 * byte_count && std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return absl::HexStringToBytes(text);
  }
  return make_error(EINVAL, "expected a string of {} hexadecimal digits", 2 * byte_count);
}

template <typename T>
using Converter = absl::FunctionRef<StatusOr<T>(const toml::node&)>;

template <typename T>
StatusOr<std::vector<T>> convert_array(const toml::node& node, Converter<T> convert_element) {
  if (!node.is_array()) return make_error(EINVAL, "expected an array in brackets");
  std::vector<T> values;
  for (const toml::node& element : *node.as_array()) {
    StatusOr<T> value = convert_element(element);
    if (!value.ok()) return value.status();
    values.push_back(*std::move(value));
  }
  return values;
}

}  // namespace

StatusOr<std::string> read_text_file(const std::string& path) {
  StatusOr<std::string> text = read_local_file(path, kMaxFileBytes);
  if (!text.ok()) return add_context(text.status(), "cannot load the configuration");
  if (text->find('\0') != std::string::npos) {
    return make_error(EINVAL, "{}: the file is UTF-16 or binary; save it as UTF-8 text", path);
  }
  return text;
}

struct ConfigTable::State {
  // Returns the converted value of `key`, or else `fallback`.
  template <typename T>
  T get_value(std::string_view key, std::optional<T> fallback, Converter<T> convert) {
    known_keys.emplace(key);
    const toml::node* node = table.get(key);
    if (!node) {
      if (fallback) return *std::move(fallback);
      record_error(key, "required key is missing");
      return {};
    }
    StatusOr<T> value = convert(*node);
    if (value.ok()) return *std::move(value);
    record_error(key, get_message(value.status()));
    return {};
  }

  std::string format_location(std::string_view key) const {
    const toml::node* node = table.get(key);
    return node ? fmt::format("{}:{}", path, node->source().begin.line) : path;
  }

  void record_error(std::string_view key, const std::string& reason) const {
    first_error.Update(
        make_error(EINVAL, "{}: {}{}: {}", format_location(key), key_prefix, key, reason));
  }

  StatusOr<ConfigTable> add_child(std::string_view key, const toml::node& node) {
    if (!node.is_table()) return make_error(EINVAL, "expected a table");
    return ConfigTable(children.emplace_back(path, first_error, *node.as_table(),
                                             fmt::format("{}{}.", key_prefix, key)));
  }

  Status check_for_unknown_keys() const {
    for (const auto& [key, value] : table) {
      const std::string name(key.str());
      if (known_keys.contains(name)) continue;
      return make_error(EINVAL, "{}: unknown key {:?}; the keys are {}", format_location(name),
                        key_prefix + name, fmt::join(known_keys, ", "));
    }
    for (const State& child : children) LDFS_RETURN_IF_ERROR(child.check_for_unknown_keys());
    return OkStatus();
  }

  const std::string& path;
  Status& first_error;
  const toml::table& table;
  std::string key_prefix;
  std::set<std::string> known_keys;
  std::list<State> children;
};

Status ConfigTable::read_file(const std::string& path,
                              absl::FunctionRef<void(ConfigTable)> read_root) {
  const auto text = read_text_file(path);
  if (!text.ok()) return text.status();
  const auto table = parse_text(*text, path);
  if (!table.ok()) return table.status();
  Status first_error;
  State root{path, first_error, *table};
  read_root(ConfigTable(root));
  // A misspelt key is also a missing one, and its own name is the better message.
  LDFS_RETURN_IF_ERROR(root.check_for_unknown_keys());
  return first_error;
}

bool ConfigTable::has_key(std::string_view key) const {
  state_->known_keys.emplace(key);
  return state_->table.contains(key);
}

void ConfigTable::reject_value(std::string_view key, const std::string& reason) const {
  state_->record_error(key, reason);
}

std::string ConfigTable::get_string(std::string_view key,
                                    std::optional<std::string> fallback) const {
  return state_->get_value<std::string>(key, std::move(fallback), convert_string);
}

std::string ConfigTable::resolve_path(std::string_view key, const std::string& path) const {
  std::error_code error;
  const std::filesystem::path file = std::filesystem::absolute(state_->path, error);
  if (error) reject_value(key, error.message());
  return file.parent_path() / path;
}

std::string ConfigTable::get_path(std::string_view key) const {
  return resolve_path(key, get_string(key));
}

std::vector<std::string> ConfigTable::get_paths(std::string_view key) const {
  auto paths = state_->get_value<std::vector<std::string>>(key, {}, [](const toml::node& node) {
    return convert_array<std::string>(node, convert_string);
  });
  for (std::string& path : paths) path = resolve_path(key, path);
  return paths;
}

std::string ConfigTable::get_address(std::string_view key,
                                     std::optional<std::string> fallback) const {
  return state_->get_value<std::string>(key, std::move(fallback), convert_address);
}

std::vector<std::string> ConfigTable::get_addresses(std::string_view key) const {
  auto addresses = state_->get_value<std::vector<std::string>>(key, {}, [](const toml::node& node) {
    return convert_array<std::string>(node, convert_address);
  });
  if (addresses.empty()) reject_value(key, "expected at least one address");
  return addresses;
}

size_t ConfigTable::get_choice(std::string_view key, std::span<const std::string_view> choices,
                               std::optional<size_t> fallback) const {
  return state_->get_value<size_t>(key, fallback, [&](const toml::node& node) -> StatusOr<size_t> {
    const std::string text = absl::AsciiStrToLower(node.value_or(std::string()));
    const auto found = std::ranges::find(choices, text);
    if (found != choices.end()) return found - choices.begin();
    return make_error(EINVAL, "expected one of \"{}\"", fmt::join(choices, "\", \""));
  });
}

uint32_t ConfigTable::get_integer(std::string_view key, uint32_t minimum, uint32_t maximum,
                                  std::optional<uint32_t> fallback) const {
  return state_->get_value<uint32_t>(key, fallback, [&](const toml::node& node) {
    return convert_integer(node, minimum, maximum);
  });
}

std::vector<uint32_t> ConfigTable::get_integers(std::string_view key) const {
  return state_->get_value<std::vector<uint32_t>>(key, {}, [](const toml::node& node) {
    return convert_array<uint32_t>(
        node, [](const toml::node& element) { return convert_integer(element, 0, UINT32_MAX); });
  });
}

uint64_t ConfigTable::get_size(std::string_view key, std::optional<uint64_t> fallback) const {
  return state_->get_value<uint64_t>(key, fallback, [](const toml::node& node) {
    const auto bytes = node.value_exact<int64_t>();
    return parse_size(bytes ? std::to_string(*bytes) : node.value_or(std::string()));
  });
}

Duration ConfigTable::get_duration(std::string_view key, std::optional<Duration> fallback) const {
  return state_->get_value<Duration>(key, fallback, [](const toml::node& node) {
    const auto count = node.value_exact<int64_t>();
    return parse_duration(count ? std::to_string(*count) : node.value_or(std::string()));
  });
}

uint64_t ConfigTable::get_id(std::string_view key) const {
  const auto bytes = state_->get_value<std::string>(
      key, {}, [](const toml::node& node) { return convert_hexadecimal(node, sizeof(uint64_t)); });
  uint64_t id = 0;
  for (const char byte : bytes) id = id << 8 | static_cast<uint8_t>(byte);
  return id;
}

Key ConfigTable::get_secret(std::string_view key) const {
  const auto bytes = state_->get_value<std::string>(
      key, {}, [](const toml::node& node) { return convert_hexadecimal(node, sizeof(Key)); });
  Key secret{};
  std::ranges::copy(bytes, secret.begin());
  return secret;
}

ConfigTable ConfigTable::get_table(std::string_view key) const {
  const auto table = state_->get_value<std::optional<ConfigTable>>(
      key, {}, [&](const toml::node& node) { return state_->add_child(key, node); });
  static const toml::table empty_table;
  return table ? *table : *state_->add_child(key, empty_table);
}

StatusOr<std::string> format_other_keys(const std::string& path, const std::string& text) {
  const auto file_text = read_text_file(path);
  LDFS_RETURN_IF_ERROR(file_text.status());
  auto table = parse_text(*file_text, path);
  const auto known_keys = parse_text(text, path);
  LDFS_RETURN_IF_ERROR(table.status());
  LDFS_RETURN_IF_ERROR(known_keys.status());
  for (const auto& [key, value] : *known_keys) table->erase(key);
  if (table->empty()) return "";
  std::ostringstream stream;
  stream << toml::toml_formatter(*table, toml::format_flags::allow_unicode_strings) << '\n';
  return stream.str();
}

std::string format_toml_string(std::string_view text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text),
                                 toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_toml_strings(const std::vector<std::string>& texts) {
  std::vector<std::string> values(texts.size());
  std::ranges::transform(texts, values.begin(), format_toml_string);
  return fmt::format("[{}]", fmt::join(values, ", "));
}

std::string format_toml_id(uint64_t id) { return fmt::format("\"{:016x}\"", id); }

std::string format_toml_secret(const Key& secret) {
  return fmt::format("\"{:02x}\"", fmt::join(secret, ""));
}

}  // namespace ldfs
