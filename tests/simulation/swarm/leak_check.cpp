#include "simulation/swarm/leak_check.h"

#include <absl/algorithm/container.h>

#include <array>

#include "common/file_register.h"
#include "manager/journal/system_files.h"
#include "namespace/keys.h"
#include "server/transactions/truncate_markers.h"
#include "simulation/harness/stored_namespace.h"

namespace ldfs {
namespace {

using enum KeyKind;

Status check_cache_is_empty(ManagerNode& manager) {
  constexpr std::array kFileKinds{
      kInodeAccount,   kHeights, kInode,        kRemovedLogs,       kLink,
      kDeletionRecord, kTimes,   kUnlinkedFile, kExtendedAttribute, kEncoding};
  for (const auto& [key, value] : manager.get_cache_contents().keys) {
    const auto kind = static_cast<KeyKind>(key.front());
    const InodeId inode = parse_key_number(key);
    if (kind == kEntry || key.starts_with("Mreplaced") ||
        (absl::c_linear_search(kFileKinds, kind) && inode != kRootInode)) {
      return make_error(EIO, "{} keeps key {:?} of inode {}", manager.get_name(), key, inode);
    }
  }
  return OkStatus();
}

Status check_server_is_empty(SimulatedCluster& cluster, const ServerEntry& server,
                             uint64_t used_bytes, uint64_t max_used_bytes) {
  const auto inode_bytes = cluster.scan_server(server);
  LDFS_RETURN_IF_ERROR(inode_bytes.status());
  InodeSet live_inodes{{{kRootInode, kRootInode + 1}}};  // Its data is the ExpiryMarker.
  for (const SystemFile& file : list_system_files(read_namespace_root(cluster))) {
    live_inodes.insert(get_system_inodes({file.number, file.number + kNumbersPerSystemFile}));
    const auto [file_bytes, mirror_bytes] = count_file_bytes(*inode_bytes, file);
    max_used_bytes += file_bytes + mirror_bytes;
  }
  for (const auto& [inode, byte_count] : *inode_bytes) {
    if (inode == kTruncateMarkerInode || live_inodes.contains_value(get_file_inode(inode)))
      continue;
    return make_error(EIO, "{} keeps {} bytes of inode {}", server.name, byte_count, inode);
  }
  if (used_bytes <= max_used_bytes) return OkStatus();
  return make_error(EIO, "{} uses {} bytes, of at most {}", server.name, used_bytes,
                    max_used_bytes);
}

Status check_cluster_is_empty(SimulatedCluster& cluster, const ClusterStatus& status,
                              uint64_t max_used_bytes) {
  for (ManagerNode& manager : cluster.get_managers()) {
    LDFS_RETURN_IF_ERROR(check_cache_is_empty(manager));
  }
  const ClusterMap map = cluster.load_map();
  for (const ServerStatus& server : status.servers) {
    const auto entry = std::ranges::find(map.get_servers(), server.name, &ServerEntry::name);
    LDFS_RETURN_IF_ERROR(check_server_is_empty(cluster, *entry, server.used_bytes, max_used_bytes));
  }
  return OkStatus();
}

}  // namespace

Status wait_until_empty(SimulatedCluster& cluster, uint64_t max_used_bytes) {
  Status leak;
  const Status wait_status = cluster.wait_for_status([&](const ClusterStatus& status) {
    leak = check_cluster_is_empty(cluster, status, max_used_bytes);
    return leak.ok();
  });
  return add_context(wait_status, get_message(leak));
}

}  // namespace ldfs
