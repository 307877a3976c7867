// The values under "placement/" in etcd; see docs/etcd-format.md. They share no struct with the
// wire format or with the state in memory. Changing one needs a new format version and a migration.
#pragma once

#include <string>
#include <vector>

#include "common/types.h"

namespace ldfs {

inline constexpr uint32_t kPlacementFormatVersion = 1;

struct StoredPlacementHead {
  uint32_t format_version = kPlacementFormatVersion;  // The first field in every version.
  ClusterId cluster_id = 0;
  Revision map_revision = 0;
  bool is_rolled_back = false;
};

struct StoredServer {
  ServerId id = 0;
  Revision revision = 0;
  std::string name;
  std::string address;
  std::string failure_domain;
  uint8_t mode = 0;  // 0: active, 1: draining, 2: removed.
  DiskId disk_id = 0;

  bool is_valid() const { return mode <= 2; }
};

struct StoredMember {
  ServerId server = 0;
  BootId boot_id = 0;
  DiskId disk_id = 0;
};

struct StoredEpochEnd {
  Epoch epoch = 0;
  uint64_t end_index = 0;
};

struct StoredGroup {
  GroupId id = 0;
  Revision revision = 0;
  Epoch epoch = 0;
  std::vector<StoredMember> members;
  Epoch write_epoch = 0;
  std::vector<StoredMember> write_members;
  std::vector<StoredEpochEnd> epoch_ends;
  std::vector<ServerId> holders;
  bool is_backfill_deferred = false;
  bool is_lost = false;
  Epoch first_epoch = 1;
  InodeId first_inode = 0;
};

struct StoredTargetServer {
  ServerId id = 0;
  std::string failure_domain;
};

struct StoredTargetTable {
  Revision revision = 0;
  std::vector<StoredTargetServer> servers;
  uint32_t replicas = 0;
  uint32_t groups_per_server = 0;
  std::vector<uint32_t> group_counts;
  std::vector<std::vector<ServerId>> groups;
};

// In the order of StoredTargetTable::servers. A server without an element has the full weight.
using StoredTargetWeights = std::vector<uint32_t>;

struct GroupEntry;
struct ServerRecord;
struct TargetTable;

StoredServer convert_to_stored(const ServerRecord& server);
StoredGroup convert_to_stored(const GroupEntry& group);
StoredTargetTable convert_to_stored(const TargetTable& table);
StoredTargetWeights list_weights(const TargetTable& table);

ServerRecord convert_from_stored(const StoredServer& server);
GroupEntry convert_from_stored(const StoredGroup& group);
TargetTable convert_from_stored(const StoredTargetTable& table);

}  // namespace ldfs
