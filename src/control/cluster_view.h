// What a manager knows about the servers. It may be out of date, which costs time but not safety.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/admin_messages.h"
#include "protocol/control_messages.h"

namespace ldfs {

// Of the probe that an evicted server must pass before it returns.
enum class ProbeState : uint8_t { kNone, kDue, kPassed };

struct ServerView {
  std::string name;
  std::string failure_domain;
  std::string address;  // The disks of a host share it.
  ServerMode mode = ServerMode::kActive;

  ServerState liveness = ServerState::kUnknown;  // kUnknown, kUp or kDown.
  bool refuses_connections = false;              // The last heartbeat failed with ECONNREFUSED.
  // The heartbeat intervals that it has let pass without answering this manager or another server.
  uint32_t silent_round_count = 0;
  // These twelve are set only on the leader.
  double relative_capacity = 1;  // Below 1 if it is known to be slower than the average server.
  bool is_stalled = false;
  std::string eviction_reason;  // Empty unless the EvictionTable has set `is_stalled`.
  ProbeState probe_state = ProbeState::kNone;
  // It is evicted but answers, and its backoff has not ended, or has ended only just.
  bool may_return_soon = false;
  // Since its eviction, it has failed for seconds to serve the groups that it had to keep.
  bool has_lasting_stall = false;
  bool is_isolated = false;  // No other server reaches it. It implies `is_stalled`.
  bool is_slow = false;
  TimePoint relief_time = TimePoint::min();  // When it last gave up a role, or was draining.
  // It will be evicted within moments unless it recovers, so a handover would only wait for it.
  bool is_failing = false;
  // In this busy period a role has returned to it, because its substitute lacked the space.
  bool is_needed_for_space = false;
  // It leaves the groups of these servers, because its link to them has stalled.
  std::vector<ServerId> unreachable_partners;
  // It answers heartbeats, but left a map update unanswered.
  bool is_map_overdue = false;
  // It is full, and the other servers have space only for its groups' new records.
  bool keeps_copies_while_full = false;
  // Whether `heartbeat` is set. It stays set while the server is down; its `groups` are sorted.
  bool has_answered = false;
  HeartbeatReply heartbeat;
  TimePoint heartbeat_time;
  // The process that has received all deleted inodes from this manager.
  std::optional<BootId> boot_id_with_deletions;
  TimePoint last_healthy_time;
  // The last of its processes that this manager has seen as a member of a group.
  std::optional<BootId> member_boot_id;

  ServerState get_state() const;
  bool is_answering() const { return liveness == ServerState::kUp; }
  bool is_healthy() const;
  // Whether the very process that `member` names answers.
  bool is_running(const Member& member) const;
  // Whether some process answers with the disk of `member`.
  bool has_disk(const Member& member) const;
  bool has_lost_disk(const Member& member) const;
  // Returns null unless the server has reported on the epoch of `group` or a later one.
  const GroupReport* find_report(const GroupEntry& group) const;
  bool is_complete(const GroupEntry& group) const;
  // Complete, durable and undamaged.
  bool has_full_copy(const GroupEntry& group) const;
  uint64_t get_live_bytes() const;  // Of its groups.
  uint64_t get_cell_bytes() const;
  // `id` is its own. Only a primary reports a stall.
  Duration get_disk_stall_time(ServerId id) const;
  // Whether a failover of this server could fail overlapping writes with ESTALE.
  bool has_recent_conflict() const;
};

// Indexed by ServerId.
using ClusterView = std::vector<ServerView>;

// Returns a quarter of the servers that answer, and at least 1. If more are late at once, the cause
// is an overload of the whole cluster, or lies with this manager.
size_t get_minority_size(const ClusterView& view);
// Whether some client has a request that has stalled.
bool has_waiting_clients(const ClusterView& view);
std::vector<ServerId> list_servers(const std::vector<Member>& members);
bool contains_server(const std::vector<Member>& members, ServerId server);
bool is_link_broken(const ClusterView& view, ServerId first, ServerId second);
// Returns how many failure domains have each record of the earlier epochs of `group`, at least, on
// healthy members and holders. Unless `needs_proof`, reports that are still due count as complete,
// and unsynced ones as durable. `includes_evicted` adds the servers that may return soon.
size_t count_copies(const GroupEntry& group, const ClusterView& view, bool needs_proof,
                    bool includes_evicted = false);
// Whether the other servers durably have all records of `group`, even if only between them.
bool has_copy_without(const GroupEntry& group, const ClusterView& view, ServerId excluded_server);
// Whether `server` lacks at most `small_gap_bytes` of `group`.
bool lacks_little(const GroupEntry& group, const ClusterView& view, ServerId server,
                  uint64_t small_gap_bytes);
// Whether to complete another copy of `group` without `server`. Most stalls end within a second or
// two, and a silent server answers or is down by then.
bool is_merge_faster_than_waiting(const GroupEntry& group, const ClusterView& view, ServerId server,
                                  uint64_t small_gap_bytes);
// Returns the size of the largest reported copy of `group`.
uint64_t estimate_group_bytes(const GroupEntry& group, const ClusterView& view);

}  // namespace ldfs
