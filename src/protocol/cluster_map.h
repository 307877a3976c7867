// The cluster map as managers and servers hold it, and the routes that clients get from it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/release.h"
#include "common/types.h"
#include "protocol/code_table.h"

namespace ldfs {

struct ServerEntry {
  ServerId id = 0;
  Revision revision = 0;  // Of the entry's last change.
  std::string name;
  std::string address;
  std::string failure_domain;
  DiskId disk_id = 0;  // Of its last registration.
};

inline constexpr uint32_t kMaxShardCount = 32;

// The low bits of a boot id hold the number of shards of the process's disk. So each group entry
// tells its primary which shard of each backup to connect to.
constexpr BootId make_boot_id(uint64_t random_bits, uint32_t shard_count) {
  return random_bits - (random_bits % kMaxShardCount) + shard_count - 1;
}

struct Member {
  ServerId server = 0;
  BootId boot_id = 0;
  DiskId disk_id = 0;

  bool operator==(const Member&) const = default;
  uint32_t get_shard_count() const { return (boot_id % kMaxShardCount) + 1; }
};

struct GroupEntry {
  GroupId id = 0;
  Revision revision = 0;  // Of the entry's last change, which need not change the epoch.

  // The current epoch, or 0 before the first. Its primary is members[0], which serves once it is
  // complete. A read-only epoch has no records.
  Epoch epoch = 0;
  std::vector<Member> members;
  // The latest writable epoch and its members. Only the next writable epoch fixes its end index.
  Epoch write_epoch = 0;
  std::vector<Member> write_members;
  // The (epoch, end index) of consecutive writable epochs before `write_epoch`, oldest first. The
  // epochs between two of them, and between the last and `write_epoch`, were read-only.
  std::vector<Version> epoch_ends;

  // Former members that must keep their copy. Any other server that is not a member deletes it.
  std::vector<ServerId> holders;
  // Whether incomplete members wait with backfill, because an absent server may return soon.
  bool is_backfill_deferred = false;
  // Whether the disks of all `write_members` are lost, so that I/O fails with EIO.
  bool is_lost = false;
  // Raised when an administrator accepts the loss of the group's data: completeness then starts at
  // `first_epoch`, and I/O on inodes below `first_inode` fails with EIO.
  Epoch first_epoch = 1;
  InodeId first_inode = 0;
  // No later epoch began without a seal from the previous primary; those were handovers. An entry
  // from release 0.2.0 or from a recovery journal has its `epoch` here.
  Epoch failover_epoch = 0;
  // The ManagerRun that committed `revision`. It is derived from the history, and is not stored.
  uint64_t run_id = 0;
  // This writable epoch began without a complete member, or during a shutdown. It takes no record
  // until a manager clears this, so until then it can end empty without the disks of its members.
  // In a read-only epoch, it means that `write_epoch` can end empty in the same way.
  bool awaits_copy = false;
  // Of earlier read-only epochs. They may still serve reads, so the next writable epoch seals them.
  std::vector<Member> unsealed_primaries;

  bool operator==(const GroupEntry&) const = default;
  bool is_writable() const { return epoch != 0 && epoch == write_epoch; }
};

// Returns the servers that may have data of the group, without duplicates, members first.
std::vector<ServerId> list_copy_servers(const GroupEntry& entry);

// The entries that changed after `base_revision`, up to `revision`. Base 0 gives the whole map.
struct MapDelta {
  Revision base_revision = 0;
  Revision revision = 0;
  std::vector<ServerEntry> servers;
  std::vector<GroupEntry> groups;
  FeatureLevel feature_level = kBaseFeatureLevel;
  std::vector<CodeTable> code_tables;
};

struct GroupRoute {
  GroupId id = 0;
  Revision revision = 0;
  // Every record of an earlier epoch is already ordered, so (write_epoch, 0) is a valid fence.
  Epoch write_epoch = 0;
  bool is_lost = false;
  std::vector<ServerId> servers;  // The primary first.
  Epoch failover_epoch = 0;
  bool has_holders = false;  // So a backup is probably incomplete, and would refuse a read.
};

// How long a client's request to `group` has been waiting.
struct GroupStall {
  GroupId group = 0;
  Duration wait_time{};
};

// As MapDelta, for clients.
struct RouteDelta {
  Revision revision = 0;
  std::vector<ServerEntry> servers;
  std::vector<GroupRoute> groups;
  std::vector<CodeTable> code_tables;
};

// A copy of the map in which no entry ever goes back to a lower revision.
class ClusterMap {
 public:
  // The map has every change up to this revision. Single entries may be newer.
  Revision get_revision() const { return revision_; }
  // It never decreases.
  FeatureLevel get_feature_level() const { return feature_level_; }
  // Indexed by id. An entry that has not arrived yet has revision 0.
  const std::vector<ServerEntry>& get_servers() const { return servers_; }
  const std::vector<GroupEntry>& get_groups() const { return groups_; }
  const std::vector<CodeTable>& get_code_tables() const { return code_tables_; }

  // Takes the newer entries of `delta`, and returns the ids of the groups that changed. The map's
  // revision advances only if `delta.base_revision` is not above it.
  std::vector<GroupId> apply_delta(const MapDelta& delta);
  MapDelta get_delta(Revision base_revision) const;
  RouteDelta get_routes(Revision base_revision) const;
  // Returns all routes of a small map. Of a large one, it returns only a few primaries, selected by
  // `seed`, from which a client can fetch it.
  RouteDelta get_routes_or_sources(uint64_t seed) const;

 private:
  Revision revision_ = 0;
  FeatureLevel feature_level_ = kBaseFeatureLevel;
  std::vector<ServerEntry> servers_;
  std::vector<GroupEntry> groups_;
  std::vector<CodeTable> code_tables_;
};

}  // namespace ldfs
