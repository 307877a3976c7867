// What etcd and the servers' stores have of the namespace.
#pragma once

#include <map>

#include "manager/journal/namespace_root.h"
#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

NamespaceRoot read_namespace_root(SimulatedCluster& cluster);
// Returns the snapshot and the journal files of `root`.
std::vector<SystemFile> list_system_files(const NamespaceRoot& root);
// Returns how many of the bytes in `inode_bytes` belong to `file`, and how many to its mirror.
std::pair<uint64_t, uint64_t> count_file_bytes(const std::map<InodeId, uint64_t>& inode_bytes,
                                               const SystemFile& file);

}  // namespace ldfs
