#include "check/listing_check.h"

#include <fmt/core.h>

#include <filesystem>

namespace ldfs::check {

void check_listings(const History& history, std::vector<Violation>& violations) {
  for (const auto& [path, open_end] : history.first_open_ends) {
    if (history.removed_paths.contains(path)) continue;
    const std::string name = std::filesystem::path(path).filename();
    const std::filesystem::path normal_path = std::filesystem::path(path).lexically_normal();
    const bool is_missing = std::ranges::any_of(history.listings, [&](const Listing& listing) {
      return open_end < listing.start && !listing.names.contains(name) &&
             (std::filesystem::path(listing.directory) / name).lexically_normal() == normal_path;
    });
    if (!is_missing) continue;
    violations.push_back({ViolationKind::kUnreadableData,
                          fmt::format("{:?} has vanished without an unlink or rename", path)});
  }
}

}  // namespace ldfs::check
