#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace ldfs::cli {

using Table = std::vector<std::vector<std::string>>;

// Quotes a name only if it has characters that would be ambiguous or would control the terminal.
inline std::string format_name(const std::string& name) {
  const std::string quoted = fmt::format("{:?}", name);
  return quoted.size() == name.size() + 2 ? name : quoted;
}

inline void print_table(const Table& rows) {
  std::vector<size_t> widths(rows.front().size() - 1);
  for (const std::vector<std::string>& row : rows) {
    for (size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const std::vector<std::string>& row : rows) {
    for (size_t column = 0; column < widths.size(); ++column) {
      fmt::print("{:{}}  ", row[column], widths[column]);
    }
    fmt::print("{}\n", row.back());
  }
}

}  // namespace ldfs::cli
