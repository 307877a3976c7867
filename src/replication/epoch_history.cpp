#include "replication/epoch_history.h"

#include <algorithm>

namespace ldfs {

std::optional<uint64_t> find_end_index(const GroupEntry& entry, Epoch epoch) {
  const auto found = std::ranges::find(entry.epoch_ends, epoch, &Version::epoch);
  if (found == entry.epoch_ends.end()) return std::nullopt;
  return found->index;
}

VersionSet get_empty_versions(const GroupEntry& entry) {
  VersionSet versions;
  if (entry.epoch_ends.empty()) return versions;
  versions.insert({{entry.epoch_ends.front().epoch, 0}, {entry.write_epoch, 0}});
  for (const Version& end : entry.epoch_ends) {
    if (end.index != 0) versions.erase({{end.epoch, 0}, {end.epoch, end.index + 1}});
  }
  return versions;
}

Interval<Version> get_required_versions(const GroupEntry& entry, uint64_t commit_index) {
  return {{entry.first_epoch, 0}, {entry.write_epoch, commit_index == 0 ? 0 : commit_index + 1}};
}

Interval<Version> get_record_coverage(Version version) {
  return {{version.epoch, version.index == 1 ? 0 : version.index},
          {version.epoch, version.index + 1}};
}

}  // namespace ldfs
