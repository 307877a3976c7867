#pragma once

#include <filesystem>

#include "common/status.h"

namespace ldfs::cli {

// Returns the directory that has this program in bin/ and its libraries in lib/.
inline StatusOr<std::filesystem::path> get_installation_prefix() {
  std::error_code error;
  const auto program_path = std::filesystem::canonical("/proc/self/exe", error);
  if (error) return make_error(error.value(), "/proc/self/exe: {}", error.message());
  return program_path.parent_path().parent_path();
}

}  // namespace ldfs::cli
