#pragma once

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace ldfs::cli {

using Json = nlohmann::ordered_json;

// Bytes of names that are not UTF-8 become U+FFFD.
inline void print_json(const Json& object) {
  fmt::print("{}\n", object.dump(2, ' ', false, Json::error_handler_t::replace));
}

}  // namespace ldfs::cli
