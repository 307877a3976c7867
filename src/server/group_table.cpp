#include "server/group_table.h"

#include <absl/algorithm/container.h>

#include <set>

#include "common/probe.h"
#include "protocol/layout.h"
#include "replication/epoch_history.h"

namespace ldfs {
namespace {

// Returns a version above those of all complete records of `group` in `store`.
Version find_stored_end(const Store& store, GroupId group) {
  const VersionSet& coverage = store.get_coverage(group);
  Version end = coverage.empty() ? Version{} : coverage.intervals.back().end;
  for (const Record* record : store.list_pending(group)) {
    end = std::max(end, get_record_coverage(record->extent.version).end);
  }
  return end;
}

}  // namespace

GroupTable::GroupTable(ServerContext& context, ChangeHandler on_change)
    : context_(context), on_change_(std::move(on_change)), map_changed_(context.runtime.clock) {
  // The first map is whole, so it decides about each of these.
  for (const GroupId group : context.store.list_groups()) {
    if (is_cell_group(group)) continue;
    held_groups_.insert(group);
    WriteAges& ages = get_state(group).ages;
    const TimePoint now = context.now();
    ages.add_bounds({{find_stored_end(context.store, group), now - context.open_time}}, now);
    ages.set_stored_times(context.store.list_record_times(group), now);
  }
}

void GroupTable::store_copied_ages(GroupId group) {
  context_.store.add_time_bounds(group, get_state(group).ages.list_receive_times(context_.now()));
}

void GroupTable::record_clock_reading(const ServerTime& min_time) {
  if (!context_.store.record_clock_reading(min_time.clock_id, min_time.time)) return;
  hit_probe<"server.previous_clock_linked">();
  for (const GroupId group : held_groups_)
    get_state(group).ages.set_stored_times(context_.store.list_record_times(group), context_.now());
}

const GroupEntry& GroupTable::get_entry(GroupId group) const {
  static const GroupEntry unknown_group;
  return group < map_.get_groups().size() ? map_.get_groups()[group] : unknown_group;
}

std::optional<Member> GroupTable::find_age_source(GroupId group) {
  if (!is_member(group)) return std::nullopt;
  const GroupState& state = get_state(group);
  for (const auto* sources : {&state.age_sources, &state.silent_age_sources}) {
    const auto member = std::ranges::find_first_of(*sources, get_entry(group).members);
    if (member != sources->end()) return *member;
  }
  if (state.age_sources.empty()) return std::nullopt;
  return state.age_sources.front();
}

void GroupTable::record_silent_age_source(const Member& source) {
  for (auto& [group, state] : states_) {
    if (!absl::c_linear_search(get_entry(group).members, source) &&
        std::erase(state.age_sources, source) > 0) {
      state.silent_age_sources.push_back(source);
    }
  }
}

GroupState& GroupTable::get_state(GroupId group) {
  return states_.try_emplace(group, context_.runtime.clock, context_.get_clock_id()).first->second;
}

bool GroupTable::has_many_spares(GroupId group) const {
  return failure_domains_.size() > 2 * get_entry(group).members.size();
}

void GroupTable::apply_delta(const MapDelta& delta) {
  const Revision old_revision = map_.get_revision();
  context_.recovery.get_feature_level_file().raise_level(delta.feature_level);
  context_.recovery.record_servers(delta.servers);
  for (const ServerEntry& server : delta.servers) failure_domains_.insert(server.failure_domain);
  for (const GroupId group : map_.apply_delta(delta)) {
    if (!is_in_shard(group)) continue;
    failover_clocks_.resize(map_.get_groups().size());
    failover_clocks_[group].record_entry(get_entry(group), context_.now());
    context_.recovery.record_group(get_entry(group));
    update_store(get_entry(group));
    context_.write_reporter.resolve_restored_writes(get_entry(group), context_.self.server);
    context_.write_reporter.end_epochs(group, get_entry(group).epoch, is_member(group));
    if (is_primary(group)) {
      primary_groups_.insert(group);
    } else if (primary_groups_.erase(group) != 0) {
      context_.grant_scheduler.record_handover(get_entry(group).revision);
    }
    if (const auto state = states_.find(group); state != states_.end()) {
      state->second.is_unrecoverable = false;
    }
    notify_change(group);
  }
  if (map_.get_revision() > context_.store.get_map_revision()) {
    context_.store.set_map_revision(map_.get_revision());
  }
  if (map_.get_revision() > old_revision) map_changed_.notify_all();
}

void GroupTable::apply_entry(const GroupEntry& entry) {
  if (context_.recovery.is_in_history(entry)) apply_delta({.groups = {entry}});
}

void GroupTable::update_store(const GroupEntry& entry) {
  Store& store = context_.store;
  if (absl::c_linear_search(list_copy_servers(entry), context_.self.server)) {
    held_groups_.insert(entry.id);
    for (const Version& end : entry.epoch_ends) store.close_epoch(entry.id, end.epoch, end.index);
    const VersionSet uncovered = get_empty_versions(entry).subtract(store.get_coverage(entry.id));
    if (!uncovered.empty()) store.add_coverage(entry.id, uncovered);
  } else if (held_groups_.erase(entry.id) != 0) {
    hit_probe<"server.group_dropped">();
    store.drop_group(entry.id);
  }
  // Pending records of the open epoch stay even without a copy: they may be the tail that a manager
  // has copied here for an epoch that is not in the map yet.
  std::set<Epoch> ended_epochs;
  for (const Record* record : store.list_pending(entry.id)) {
    const Epoch epoch = record->extent.version.epoch;
    if (epoch < entry.write_epoch) ended_epochs.insert(epoch);
  }
  for (const Epoch epoch : ended_epochs) store.close_epoch(entry.id, epoch, std::nullopt);
}

void GroupTable::seal(GroupId group) {
  if (is_sealed(group)) return;
  LDFS_CHECK(get_state(group).sealed_epoch <= get_entry(group).epoch,
             "the epoch of group {} has decreased", group);
  get_state(group).sealed_epoch = get_entry(group).epoch;
  notify_change(group);
}

void GroupTable::notify_change(GroupId group) {
  if (const auto state = states_.find(group); state != states_.end()) {
    state->second.changed.notify_all();
  }
  on_change_(group);
}

bool GroupTable::is_in_shard(GroupId group) const {
  return locate_shard(group, context_.self.get_shard_count()) == context_.shard_index;
}

bool GroupTable::is_member(GroupId group) const {
  return is_in_shard(group) && absl::c_linear_search(get_entry(group).members, context_.self);
}

bool GroupTable::is_primary(GroupId group) const {
  const std::vector<Member>& members = get_entry(group).members;
  return !members.empty() && members.front() == context_.self && is_in_shard(group);
}

bool GroupTable::holds_copy(GroupId group) const { return held_groups_.contains(group); }

uint64_t GroupTable::count_live_bytes() const {
  uint64_t bytes = 0;
  for (const GroupId group : held_groups_) bytes += context_.store.get_live_bytes(group);
  return bytes;
}

bool GroupTable::is_sealed(GroupId group) const {
  const auto state = states_.find(group);
  return state != states_.end() && state->second.sealed_epoch != 0 &&
         state->second.sealed_epoch == get_entry(group).epoch;
}

bool GroupTable::is_active(GroupId group, Epoch epoch) const {
  return get_entry(group).epoch == epoch && is_member(group) && !is_sealed(group);
}

Interval<Version> GroupTable::get_required(GroupId group) const {
  const GroupEntry& entry = get_entry(group);
  return get_required_versions(entry, context_.store.get_commit_index(group, entry.write_epoch));
}

bool GroupTable::is_complete(GroupId group) const {
  return context_.store.get_coverage(group).contains(get_required(group));
}

VersionSet GroupTable::get_missing_versions(GroupId group) const {
  VersionSet required;
  required.insert(get_required(group));
  return required.subtract(context_.store.get_coverage(group));
}

bool GroupTable::can_read_as_backup(GroupId group, InodeId inode) const {
  return !is_primary(group) && is_active(group, get_entry(group).write_epoch) &&
         is_complete(group) && inode >= get_entry(group).first_inode;
}

StatusOr<bool> GroupTable::can_serve(GroupId group, InodeId inode) {
  StatusOr<bool> result = can_read(group, inode);
  if (result.ok()) request_records(group);
  return result;
}

void GroupTable::request_records(GroupId group) {
  get_state(group).requested_epoch = get_entry(group).epoch;
}

StatusOr<bool> GroupTable::can_read(GroupId group, InodeId inode) {
  if (context_.store.is_deleted(inode)) return make_error(ENOENT, "inode {} is deleted", inode);
  if (!is_primary(group))
    return make_refusal(Refusal::kNotPrimary, "not the primary of group {}", group);
  const bool has_all_versions = is_complete(group);
  if (inode < get_entry(group).first_inode ||
      (!has_all_versions && get_state(group).is_unrecoverable)) {
    return make_error(EIO, "no server has a complete copy of group {}", group);
  }
  return has_all_versions && !is_sealed(group);
}

}  // namespace ldfs
