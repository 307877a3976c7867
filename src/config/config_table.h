// Reads and formats TOML configuration files. It hides toml++, which is slow to compile.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/credential.h"

namespace ldfs {

// Reads a configuration file of at most 1 MiB. Refuses UTF-16 and binary files.
StatusOr<std::string> read_text_file(const std::string& path);

// A table of a file that is being read. A getter without `fallback` requires its key. After an
// error a getter returns an arbitrary value, and read_file() reports the first error.
class ConfigTable {
 public:
  // Parses `path` and calls `read_root`. A key that `read_root` never asked for is an error too.
  // Errors name the file, the line and the key.
  static Status read_file(const std::string& path, absl::FunctionRef<void(ConfigTable)> read_root);

  bool has_key(std::string_view key) const;
  // Records that the value of `key` is invalid.
  void reject_value(std::string_view key, const std::string& reason) const;

  // Not empty.
  std::string get_string(std::string_view key, std::optional<std::string> fallback = {}) const;
  // Returns an absolute path. A relative value starts at the directory of the file.
  std::string get_path(std::string_view key) const;
  std::vector<std::string> get_paths(std::string_view key) const;
  // "HOST:PORT".
  std::string get_address(std::string_view key, std::optional<std::string> fallback = {}) const;
  // At least one.
  std::vector<std::string> get_addresses(std::string_view key) const;
  // Returns an index into `choices`, which are lower case. The value may have any case.
  size_t get_choice(std::string_view key, std::span<const std::string_view> choices,
                    std::optional<size_t> fallback = {}) const;
  // Both bounds are inclusive.
  uint32_t get_integer(std::string_view key, uint32_t minimum, uint32_t maximum,
                       std::optional<uint32_t> fallback = {}) const;
  std::vector<uint32_t> get_integers(std::string_view key) const;
  // An integer, or a string for parse_size().
  uint64_t get_size(std::string_view key, std::optional<uint64_t> fallback = {}) const;
  Duration get_duration(std::string_view key, std::optional<Duration> fallback = {}) const;
  // As format_toml_id() and format_toml_secret() write them.
  uint64_t get_id(std::string_view key) const;
  Key get_secret(std::string_view key) const;

  ConfigTable get_table(std::string_view key) const;

 private:
  struct State;

  explicit ConfigTable(State& state) : state_(&state) {}

  std::string resolve_path(std::string_view key, const std::string& path) const;

  State* state_;
};

// Returns the lines of TOML for those keys of the file `path` that the TOML `text` lacks.
StatusOr<std::string> format_other_keys(const std::string& path, const std::string& text);

// Each returns a TOML value, quoted and escaped.
std::string format_toml_string(std::string_view text);
std::string format_toml_strings(const std::vector<std::string>& texts);
std::string format_toml_id(uint64_t id);
std::string format_toml_secret(const Key& secret);

}  // namespace ldfs
