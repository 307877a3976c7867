// The values under "placement/" in etcd; see docs/internals/etcd-format.md. They share no struct
// with the wire format or with the state in memory. Changing one needs a new format version and a
// migration.
#pragma once

#include <string>
#include <vector>

#include "common/release.h"
#include "protocol/code_table.h"
#include "protocol/manager_history.h"
#include "protocol/stored_structs.h"

namespace ldfs {

inline constexpr uint32_t kPlacementFormatVersion = 4;
// Version 3 has no code tables, and its managers expect the namespace in etcd. Version 2 also lacks
// the history, and its groups are a StoredVersion2Group. Those of version 1 are a bare StoredGroup.
// Each keeps that form until it changes.
inline constexpr uint32_t kOldestPlacementFormatVersion = 1;

struct StoredPlacementHead {
  uint32_t format_version = kPlacementFormatVersion;  // The first field in every version.
  ClusterId cluster_id = 0;
  Revision map_revision = 0;
  bool is_rolled_back = false;
};

// Absent at kBaseFeatureLevel. It has this form in every version.
struct StoredFeatureLevel {
  FeatureLevel feature_level = kBaseFeatureLevel;
};

enum class RunPhase : uint8_t {
  kEnded,     // The managers have restarted from this data, which may be an old copy.
  kProposed,  // A server quorum had no change that the data lacks.
  kAccepted,  // A server quorum obeys only the history's ballot.
};

struct StoredHistory {
  Revision revision = 0;
  RunPhase phase = RunPhase::kEnded;  // Of the last run.
  ManagerHistory history;

  bool is_valid() const { return phase <= RunPhase::kAccepted; }
};

struct StoredVersion2Group {
  StoredGroup group;
  Epoch failover_epoch = 0;
};

struct StoredPlacementGroup {
  StoredGroup group;
  Epoch failover_epoch = 0;
  bool awaits_copy = false;
  std::vector<StoredMember> unsealed_primaries;
};

struct StoredDataLocation {
  ServerId server = 0;
  std::string path;
  uint32_t depth = 0;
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

inline constexpr const char* kCodeTableDirectory = "placement/codes";

struct StoredCodeTable {
  uint32_t id = 0;
  Revision revision = 0;
  std::vector<ServerId> servers;
  std::vector<InodeId> abandoned_shadows;

  bool is_valid() const { return CodeTable{id, revision, servers}.is_valid(); }
};

inline constexpr const char* kReleasedVersionsKey = "placement/released";

// For each group, a committed version that is at least that of each clean file's shadow register.
// The file must outlive all current disks of the group, so only this shows that the rest are old.
struct ReleasedVersions {
  Revision revision = 0;
  std::vector<Version> versions;  // By group. The last groups may have none.

  // Returns an index up to which `epoch` of `group` is committed.
  uint64_t get_min_end_index(GroupId group, Epoch epoch) const {
    return group < versions.size() && versions[group].epoch == epoch ? versions[group].index : 0;
  }
};

struct ServerRecord;
struct TargetTable;

StoredServer convert_to_stored(const ServerRecord& server);
StoredTargetTable convert_to_stored(const TargetTable& table);
StoredTargetWeights list_weights(const TargetTable& table);

ServerRecord convert_from_stored(const StoredServer& server);
TargetTable convert_from_stored(const StoredTargetTable& table);
CodeTable convert_from_stored(const StoredCodeTable& table);

}  // namespace ldfs
