// Messages from the command line to managers. Changes need Role::kAdmin.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/release.h"
#include "common/types.h"
#include "protocol/message_type.h"

namespace ldfs {

enum class Health : uint8_t {
  kOk,           // All data has all of its copies.
  kDegraded,     // Some data lacks a copy, or some group has a full member.
  kUnavailable,  // Some group does not serve reads, or does not serve writes.
};

// What the administrator has decided about a server.
enum class ServerMode : uint8_t {
  kActive,
  kDraining,  // Its groups move to other servers.
  kRemoved,   // As kDraining, and its disk counts as lost while the server is down.
};

enum class ServerState : uint8_t {
  kUnknown,  // The manager has just begun, or resumed, polling it.
  kUp,
  kDown,
  kStopping,
  kSlow,     // It serves, but other servers stand in for it in a quarter of its groups or more.
  kStalled,  // Evicted because it is silent, or its replication made no progress.
};

// The names in `ldfs status` and in metric labels.
const char* get_name(Health health);
const char* get_name(ServerMode mode);
const char* get_name(ServerState state);

struct ServerStatus {
  std::string name;
  std::string address;
  std::string failure_domain;
  ServerMode mode = ServerMode::kActive;
  ServerState state = ServerState::kUnknown;
  uint32_t primary_count = 0;
  uint32_t member_count = 0;  // Includes `primary_count`.
  uint32_t holder_count = 0;
  // From the last heartbeat that it answered.
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t live_bytes = 0;           // File data alone, without garbage that awaits compaction.
  std::string version;               // Of its release. Empty if it has answered no heartbeat.
  uint32_t cell_position_count = 0;  // Of the code sets that have cells.
};

// Each group counts in `total` and in at most one other field.
struct GroupCounts {
  uint32_t total = 0;
  uint32_t moving = 0;  // Has all copies, but not yet on its target servers alone.
  uint32_t degraded = 0;
  uint32_t read_only = 0;
  uint32_t unavailable = 0;
  uint32_t lost = 0;  // No known disk has its data.

  // Leaves out `total`.
  std::vector<std::pair<const char*, uint32_t>> list_by_name() const;
};

struct Problem {
  std::string description;
  std::string remedy;
};

struct ClusterStatus {
  std::string manager_name;
  bool is_leader = false;
  Health health = Health::kUnavailable;
  Revision map_revision = 0;
  uint32_t replicas = 0;
  // Sums over the servers that answer. They count every copy.
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  // The file data that still fits, given the replicas and the failure domains.
  uint64_t writable_bytes = 0;
  // An estimate of what incomplete members have yet to copy.
  uint64_t backfill_remaining_bytes = 0;
  uint64_t failover_count = 0;  // Groups that this manager process has failed over.
  GroupCounts groups;
  std::vector<ServerStatus> servers;  // Indexed by ServerId.
  std::vector<Problem> problems;
  uint64_t metadata_bytes = 0;
  uint64_t metadata_limit_bytes = 0;
  std::vector<std::string> removed_managers;
  FeatureLevel feature_level = kBaseFeatureLevel;
  std::string manager_version;
  uint64_t inode_count = 0;                    // The files and directories, including the root.
  std::vector<std::string> manager_addresses;  // In the order of the names.
};

// Every manager answers, from heartbeats that it sends after the request arrives. Only the leader
// knows about slow and stalled servers.
struct GetStatusRequest {
  static constexpr MessageType kType = MessageType::kGetStatus;
  using Reply = ClusterStatus;
};

// Fails with EBUSY if the other servers cannot take the data of a draining server, or if a removed
// server is a running member or may hold the only copy of some data, and `accepts_data_loss` is
// false.
struct SetServerModeRequest {
  static constexpr MessageType kType = MessageType::kSetServerMode;
  using Reply = EmptyReply;

  std::string name;
  ServerMode mode = ServerMode::kActive;
  bool accepts_data_loss = false;

  bool is_valid() const { return mode <= ServerMode::kRemoved; }
};

struct AcceptDataLossReply {
  uint32_t group_count = 0;
  uint32_t remaining_group_count = 0;  // Of the lost groups that `server_names` excludes.
  uint32_t code_set_count = 0;         // Those that lack more cells than they have parity.
};

// Restarts the lost groups empty. Their stripes of existing files then read as EIO for good.
// Managers other than the leader answer EAGAIN.
struct AcceptDataLossRequest {
  static constexpr MessageType kType = MessageType::kAcceptDataLoss;
  using Reply = AcceptDataLossReply;

  // Unless it is empty, only the groups of these servers that no other disk could restore, except
  // that of a removed server.
  std::vector<std::string> server_names;
};

}  // namespace ldfs
