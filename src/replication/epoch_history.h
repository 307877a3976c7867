// What a group's map entry says about its log.
#pragma once

#include <optional>
#include <vector>

#include "common/interval_set.h"
#include "protocol/cluster_map.h"

namespace ldfs {

// Returns nothing if `epoch` is still open or has been pruned from the entry.
std::optional<uint64_t> find_end_index(const GroupEntry& entry, Epoch epoch);

// Returns the versions before `write_epoch` that are known to have no records: those of empty and
// read-only epochs, and those past each end index.
VersionSet get_empty_versions(const GroupEntry& entry);

// Returns the versions that a complete copy covers when `write_epoch` is committed up to
// `commit_index`.
Interval<Version> get_required_versions(const GroupEntry& entry, uint64_t commit_index);

// Returns the coverage that the record at `version` contributes.
Interval<Version> get_record_coverage(Version version);

}  // namespace ldfs
