#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "ordering/append_runs.h"
#include "ordering/failover_clock.h"
#include "ordering/write_ages.h"
#include "runtime/future.h"
#include "server/server_context.h"

namespace ldfs {

// The in-memory state of a group. A restarted process is a member of no earlier epoch, so a seal
// need not be durable.
struct GroupState {
  GroupState(Clock& clock, ClockId clock_id) : ages(clock_id), changed(clock) {}

  Epoch sealed_epoch = 0;
  Epoch requested_epoch = 0;  // See GroupReport::has_request.
  WriteAges ages;
  AppendRuns append_runs;
  // The processes that may have ages which this one lacks: at first, the members when it joined.
  std::vector<Member> age_sources;
  // Those that did not answer after they had left the group. They count again if they return to it.
  std::vector<Member> silent_age_sources;
  std::vector<Member> copied_age_sources;             // Since it joined.
  TimePoint conflict_expiry_time = TimePoint::min();  // See GroupReport::has_recent_conflict.
  uint64_t backfill_count = 0;  // How often a copy from another server has raised the coverage.
  // The last backfill pass left versions missing.
  bool is_backfill_blocked = false;
  // It failed with ENOSPC. A holder keeps this, so that it does not become the spare again.
  bool is_backfill_out_of_space = false;
  // A holder stops reporting that failure while its shard has more free bytes than this.
  uint64_t backfill_retry_bytes = 0;
  std::vector<ServerId> failed_sources;  // Of that pass.
  // Moreover, every server that could have them answered.
  bool is_unrecoverable = false;
  // The last scrub, or a later repair, found damage with no valid copy on a reachable server.
  bool has_unrepairable_damage = false;
  // Wakes the requests that wait for the group.
  Condition changed;
};

// A shard's copy of the cluster map and its role in each group; it has none in the groups of other
// shards. Keeps the store in step with the map: closes ended epochs, and deletes copies that are no
// longer needed.
class GroupTable {
 public:
  using ChangeHandler = absl::AnyInvocable<void(GroupId)>;

  // `on_change` runs whenever a group's entry, seal or completeness has changed.
  GroupTable(ServerContext& context, ChangeHandler on_change);

  const ClusterMap& get_map() const { return map_; }
  Condition& get_map_condition() { return map_changed_; }
  // Returns an entry with epoch 0 for an unknown group. Valid until the map changes.
  const GroupEntry& get_entry(GroupId group) const;
  // The address is stable.
  GroupState& get_state(GroupId group);
  // See Conflict::failover_age.
  std::optional<Duration> find_failover_age(GroupId group, Version fence) const {
    return failover_clocks_.at(group).find_failover_age(fence, context_.now());
  }

  void apply_delta(const MapDelta& delta);
  void apply_entry(const GroupEntry& entry);
  // Seals the group's current epoch.
  void seal(GroupId group);
  void notify_change(GroupId group);

  // Whether this process is a member, or the primary, of the current epoch.
  bool is_member(GroupId group) const;
  bool is_primary(GroupId group) const;
  // Whether the map lists this server, with any boot id, as a member or holder.
  bool holds_copy(GroupId group) const;
  bool is_sealed(GroupId group) const;
  // Of all held groups.
  uint64_t count_live_bytes() const;
  // Whether `epoch` is current and unsealed, and this process is one of its members.
  bool is_active(GroupId group, Epoch epoch) const;
  bool is_complete(GroupId group) const;
  bool is_backfill_deferred(GroupId group) const {
    return get_entry(group).is_backfill_deferred && !is_primary(group);
  }
  // Gives the store the ages that this process has got from others, so that they outlast it.
  void store_copied_ages(GroupId group);
  // Takes HeartbeatRequest::min_time.
  void record_clock_reading(const ServerTime& min_time);
  // Returns a process from which this one has yet to copy the ages, if possible a present member.
  std::optional<Member> find_age_source(GroupId group);
  // Stops waiting for `source`, which has not answered, in the groups that it has left.
  void record_silent_age_source(const Member& source);
  bool needs_backfill(GroupId group) const {
    return is_member(group) && !is_complete(group) && !is_backfill_deferred(group);
  }
  VersionSet get_missing_versions(GroupId group) const;
  // Whether the map has more than twice as many failure domains as the group has members. So a
  // failover will almost certainly find a spare, although the map also lists absent servers.
  bool has_many_spares(GroupId group) const;
  // The groups for which holds_copy() is true, in order.
  const absl::btree_set<GroupId>& get_held_groups() const { return held_groups_; }

  // Returns whether this process can serve `inode` in `group` now, or an error if waiting for that
  // is pointless.
  StatusOr<bool> can_read(GroupId group, InodeId inode);
  // The same for a request that may need a record, which it reports as request_records() does.
  StatusOr<bool> can_serve(GroupId group, InodeId inode);
  // Asks the managers to clear GroupEntry::awaits_copy, although that ends the proof that the epoch
  // is empty.
  void request_records(GroupId group);
  bool can_read_as_backup(GroupId group, InodeId inode) const;

 private:
  bool is_in_shard(GroupId group) const;
  void update_store(const GroupEntry& entry);
  Interval<Version> get_required(GroupId group) const;

  ServerContext& context_;
  ChangeHandler on_change_;
  ClusterMap map_;
  absl::flat_hash_set<std::string> failure_domains_;
  Condition map_changed_;
  std::vector<FailoverClock> failover_clocks_;  // By group, since any server may become a primary.
  absl::node_hash_map<GroupId, GroupState> states_;
  absl::btree_set<GroupId> held_groups_;
  absl::btree_set<GroupId> primary_groups_;
};

}  // namespace ldfs
