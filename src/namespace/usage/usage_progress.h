// How far the accounts include the inode records and the groups' data.
#pragma once

#include <map>

#include "namespace/records.h"

namespace ldfs {

// Takes over the collection of usage, so that check_collector() fails for each earlier `token`.
// Returns the versions below which the accounts include the records of each group.
StatusOr<std::map<GroupId, Version>> start_collection(NamespaceView& view, uint64_t token);
Status check_collector(const NamespaceView& view, uint64_t token);
void write_group_progress(NamespaceView& view, GroupId group, Version version);
// Charges the next few inodes that an earlier release has created. Returns whether none is left.
StatusOr<bool> charge_next_inodes(NamespaceView& view);
// Makes the next collector count everything again.
void discard_usage_progress(NamespaceView& view);

}  // namespace ldfs
