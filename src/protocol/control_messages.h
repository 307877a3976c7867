// Messages between managers and storage servers. They need Role::kServer unless noted.
#pragma once

#include <string>
#include <vector>

#include "common/interval_set.h"
#include "protocol/cluster_map.h"
#include "protocol/conflict.h"
#include "protocol/data_location.h"
#include "protocol/message_type.h"

namespace ldfs {

// A manager never shortens GroupEntry::epoch_ends below this length.
inline constexpr Epoch kRetainedEpochEndCount = 16;

struct RegisterServerReply {
  ServerId server = 0;
  // The whole map, with every change that was committed before the request arrived. Its `revision`
  // is not below that of any delta sent earlier by any manager.
  MapDelta map;
};

// A starting server sends this to each manager in turn until one succeeds, and answers all requests
// with EAGAIN until then (clients' with a Refusal). EPERM is final; other errors are retried.
struct RegisterServerRequest {
  static constexpr MessageType kType = MessageType::kRegisterServer;
  using Reply = RegisterServerReply;

  std::string name;
  std::string address;
  std::string failure_domain;
  BootId boot_id = 0;
  DiskId disk_id = 0;
  // The highest map revision on the server's disk. A manager whose stored map is older has lost
  // state, and must neither answer nor change the map.
  Revision map_revision = 0;
  Release release = get_release();
  DataLocation location;
};

// The state of a group of which the server is a member (with any boot id) or a holder.
struct GroupReport {
  GroupId group = 0;
  Epoch epoch = 0;  // The current epoch in the server's map.
  bool is_sealed = false;
  // The disk durably covers all epochs before the entry's `write_epoch`, and that epoch as far as
  // this server knows it to be committed.
  bool is_complete = false;
  // Some extent has no valid copy on this server, so the holders must keep theirs.
  bool has_damage = false;
  // Moreover, no reachable server has a valid copy of it.
  bool has_unrepairable_damage = false;
  // The sync that makes the coverage durable has not finished, so the holders must keep theirs.
  bool is_unsynced = false;
  // Backfill needs versions that no member or holder has, except perhaps `failed_sources`.
  bool is_backfill_blocked = false;
  // It is blocked because the group's shard lacks space, which the disk's total may not show.
  bool is_backfill_out_of_space = false;
  std::vector<ServerId> failed_sources;
  uint64_t live_bytes = 0;
  VersionSet missing_versions;  // Empty if `is_complete`.
  // Concurrent writes have overlapped, so a move of the primary could fail some with ESTALE.
  bool has_recent_conflict = false;
  bool has_request = false;  // The primary has got a request that needs a record in `epoch`.
};

// What a primary observes of one of its backups. A report on itself has the stall time of its disk.
struct PeerReport {
  ServerId server = 0;
  // Totals since the primary started: acknowledged records, their payload, and their times from
  // send to acknowledgement.
  uint64_t record_count = 0;
  uint64_t byte_count = 0;
  Duration total_latency{};
  uint64_t confirmation_count = 0;  // Answered ConfirmEpochsRequests.
  // How long the primary has been waiting for the peer without any answer; 0 if it is not waiting.
  Duration stall_time{};
  // A client has lately asked for a tunnel to the peer, which has not answered a probe in it.
  bool has_unanswered_tunnel = false;
  Duration read_stall_time{};  // As `stall_time`, for confirmations alone. They need no disk.
};

// The result of the audit of one position of a code set. From kIncomplete on, it lacks cells.
enum class CellState : uint8_t {
  kUnknown,
  kComplete,  // It durably has a cell of each stripe, and none is known to be damaged.
  kIncomplete,
  kOutOfSpace,
  kLost,  // The other positions have too few cells of some stripe.
};

struct CellGroupReport {
  GroupId group = 0;
  uint64_t live_bytes = 0;
  CellState state = CellState::kUnknown;
  bool is_current = false;  // `state` refers to the shadows of CellReport::list_id.
  InodeId lost_file = 0;    // For kLost, one of the files.
};

struct CellReport {
  uint64_t list_id = 0;  // Of the last SetShadowsRequest, or 0.
  // The positions that the server owns, copies, or still has cells of.
  std::vector<CellGroupReport> groups;
};

struct HeartbeatReply {
  Member sender;
  Revision map_revision = 0;
  // The server got SIGTERM. It exits once it is a member of no group, or after a few seconds.
  bool is_stopping = false;
  bool has_earlier_deletions = false;  // Some manager has sent it all deleted inodes.
  // Writes to its groups fail with ENOSPC, or are about to.
  bool is_full = false;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t reclaimable_bytes = 0;  // As in StoreSpace.
  // On the server's monotonic clock. A busy manager reads the replies at uneven times, so the rates
  // are computed from this one.
  Duration report_time{};
  // Since the server started: what it has read for clients, and received from them.
  uint64_t read_bytes = 0;
  uint64_t submitted_bytes = 0;
  uint64_t backfilled_bytes = 0;
  // The integral over time of the bytes that wait in clients for a grant. It wraps around.
  uint64_t backlog_byte_microseconds = 0;
  // Clients that wait for new routes, because one of their requests has stalled.
  uint32_t waiting_client_count = 0;
  GroupStall longest_stall;  // That those clients have reported in the last second.
  std::vector<GroupReport> groups;
  std::vector<PeerReport> peers;
  Release release;
  CellReport cells;
  ClockId clock_id = 0;  // Of `report_time`.
};

// The leading manager polls each server. Any role may send it, for `ldfs status`.
struct HeartbeatRequest {
  static constexpr MessageType kType = MessageType::kHeartbeat;
  using Reply = HeartbeatReply;

  // A lower bound on what the clock of the server's last reply reads now. It tells a rebooted
  // server how long it was down. That of a client is ignored.
  ServerTime min_time;
};

struct UpdateMapReply {
  Revision map_revision = 0;
};

// Carries only entries that are committed in etcd.
struct UpdateMapRequest {
  static constexpr MessageType kType = MessageType::kUpdateMap;
  using Reply = UpdateMapReply;

  MapDelta delta;
};

// A group's records below version `end` were ordered at least `age` ago.
struct AgeBound {
  Version end;
  Duration age{};
  bool is_measured = false;  // Otherwise it counts from a restart, and they may be much older.
};

struct SealResult {
  // The server knows a later epoch, and the other fields are not set.
  bool is_superseded = false;
  // Of the entry's `write_epoch`: the server knows that `commit_index` is committed, and durably
  // holds the records in (commit_index, last_index].
  uint64_t commit_index = 0;
  uint64_t last_index = 0;
  // The records after this one still waited for the disk when the server sealed the epoch.
  uint64_t durable_index = 0;
  bool is_complete = false;  // As in GroupReport.
  std::vector<AgeBound> age_bounds;
  Duration conflict_retention{};  // For how long GroupReport::has_recent_conflict will stay set.
};

struct SealReply {
  Member sender;
  std::vector<SealResult> results;  // In the order of the request's `groups`.
};

// Only time tells a link that drops large packets from a long queue.
inline constexpr Duration kLargeProbeTimeout = 4s;

// The server adopts each entry, and then never orders, accepts, commits or confirms anything in its
// `epoch`.
struct SealRequest {
  static constexpr MessageType kType = MessageType::kSeal;
  using Reply = SealReply;

  std::vector<GroupEntry> groups;
  // Without it the results may describe records that are not durable yet. That is enough before a
  // writable epoch, all of whose members sync the tail.
  bool needs_sync = true;
  // The request fails unless these servers answer this one.
  std::vector<ServerId> probed_peers;
  bool has_large_probes = false;
};

// The records in (commit_index, end_index] of `group.write_epoch`, which sealed `source` holds.
struct TailCopy {
  GroupEntry group;  // The entry that is being replaced.
  uint64_t commit_index = 0;
  uint64_t end_index = 0;
  ServerId source = 0;
  std::vector<AgeBound> age_bounds;  // Of all sealed servers, for the records of every epoch.
  Duration conflict_retention{};     // The longest among them.
};

struct PrepareResult {
  bool is_prepared = false;
  // Whether the server will be complete in an epoch that follows this end index.
  bool is_complete = false;
};

struct PrepareReply {
  Member sender;
  std::vector<PrepareResult> results;  // In the order of the request's `tails`.
};

// Sent to every member of a proposed writable epoch, which seals the old epoch and makes the tail
// durable on its own disk. The new entry must name the reply's `sender`.
struct PrepareRequest {
  static constexpr MessageType kType = MessageType::kPrepare;
  using Reply = PrepareReply;

  std::vector<TailCopy> tails;
};

struct DeleteInodesReply {
  BootId boot_id = 0;
};

// Adds to the server's set of deleted inodes. The server keeps that set in memory only, so the
// manager sends all of it, in pages, to each new boot id before it makes that process a member.
struct DeleteInodesRequest {
  static constexpr MessageType kType = MessageType::kDeleteInodes;
  using Reply = DeleteInodesReply;

  InodeSet inodes;
  // With this page, that process has every deletion that was committed before it started.
  std::optional<BootId> completed_boot_id;
};

struct ScrubReply {
  uint64_t checked_bytes = 0;
  uint64_t repaired_bytes = 0;
  // Damaged here, with no valid copy on any reachable server.
  uint64_t unrecoverable_bytes = 0;
  // Valid here and on another member at the same version, with different contents.
  uint64_t mismatched_bytes = 0;
  bool is_complete_member = false;
  // The scrub found a part of the index lost, and no backfill has restored it.
  bool has_lost_extents = false;
  std::vector<ServerId> copy_servers;  // The members and holders in this server's map.
};

// Verifies and repairs this server's copy of `group`, and compares it with the other members'.
// Role::kAdmin may send it too. `group` may be that of a CellPosition.
struct ScrubRequest {
  static constexpr MessageType kType = MessageType::kScrub;
  using Reply = ScrubReply;

  GroupId group = 0;
};

// The same for the files of all shards that belong to no group. Sets only `repaired_bytes`.
struct ScrubShardFilesRequest {
  static constexpr MessageType kType = MessageType::kScrubShardFiles;
  using Reply = ScrubReply;
};

}  // namespace ldfs
