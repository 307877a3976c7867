#include "server/control_service.h"

#include "common/log.h"
#include "common/probe.h"
#include "protocol/peer_messages.h"
#include "replication/epoch_history.h"

namespace ldfs {
namespace {

// Just below the managers' request timeout. A retry would only lengthen a slow server's queue.
constexpr Duration kFetchTailTimeout = 4500ms;
constexpr Duration kProbeTimeout = 1s;
// A heartbeat that waited longer for a busy disk would make a live server look silent.
constexpr Duration kHeartbeatSyncTimeout = 15ms;

}  // namespace

ControlService::ControlService(ServerContext& context, GroupTable& groups)
    : context_(context),
      groups_(groups),
      channels_(context, groups),
      large_probe_channels_(context, groups),
      sync_finished_(context.runtime.clock) {}

Task<StatusOr<HeartbeatReply>> ControlService::handle(HeartbeatRequest /*request*/) {
  if (context_.store.is_disk_stalled()) co_return make_error(EIO, "the disk does not answer");
  const TimePoint deadline = context_.now() + kHeartbeatSyncTimeout;
  while (true) {
    auto [reply, unsynced_states] = describe_server();
    if (unsynced_states.empty() || context_.now() >= deadline) co_return std::move(reply);
    if (sync_task_.empty()) sync_task_.spawn(sync_states(std::move(unsynced_states)));
    co_await sync_finished_.wait_for(sync_task_.empty() ? 0s : deadline - context_.now());
  }
}

// The holders delete their copies on the strength of a report of these states.
Task<> ControlService::sync_states(SyncedStates states) {
  if (!(co_await context_.store.sync()).ok()) {
    co_await sleep_for(context_.runtime.clock, kHeartbeatSyncTimeout);
    co_return;
  }
  for (const auto& [group, state] : states) synced_states_[group] = state;
  sync_finished_.notify_all();
}

std::pair<HeartbeatReply, ControlService::SyncedStates> ControlService::describe_server() {
  Store& store = context_.store;
  const StoreSpace space = store.get_space();
  context_.has_expiring_copy = std::ranges::any_of(groups_.get_held_groups(), [&](GroupId group) {
    return !groups_.is_member(group) && !groups_.get_entry(group).is_backfill_deferred &&
           store.get_live_bytes(group) != 0;
  });
  HeartbeatReply reply{
      .sender = context_.self,
      .map_revision = groups_.get_map().get_revision(),
      .is_full = full_detector_.is_full(space, context_.has_expiring_copy, context_.now()),
      .capacity_bytes = space.capacity_bytes,
      .used_bytes = space.used_bytes + space.released_bytes,
      .available_bytes = space.available_bytes,
      .reclaimable_bytes = space.reclaimable_bytes};
  reply.has_earlier_deletions = context_.has_earlier_deletions;
  reply.report_time = context_.now().time_since_epoch();
  reply.clock_id = context_.get_clock_id();
  reply.submitted_bytes = context_.metrics.submitted_bytes;
  reply.backfilled_bytes = context_.metrics.backfilled_bytes;
  reply.read_bytes = context_.metrics.read_bytes;
  // The shards of a disk share one backlog.
  if (context_.shard_index == 0) {
    reply.backlog_byte_microseconds =
        context_.grant_scheduler.get_backlog(context_.now()).byte_microseconds;
  }
  SyncedStates unsynced_states;
  const bool is_log_blocked = reply.is_full && !store.has_reserve(get_record_cost(0));
  for (const GroupId group : groups_.get_held_groups()) {
    // Records that wait for space can be discarded only while their primary still runs.
    if (is_log_blocked && groups_.is_active(group, groups_.get_entry(group).write_epoch) &&
        !store.list_pending(group).empty()) {
      groups_.seal(group);
    }
    const GroupReport report{
        .group = group,
        .epoch = groups_.get_entry(group).epoch,
        .is_sealed = groups_.is_sealed(group),
        .is_complete = groups_.is_complete(group),
        .has_damage = store.has_damage(group),
        .has_unrepairable_damage =
            store.has_damage(group) && groups_.get_state(group).has_unrepairable_damage,
        .is_backfill_blocked = groups_.get_state(group).is_backfill_blocked,
        .is_backfill_out_of_space = groups_.get_state(group).is_backfill_out_of_space &&
                                    (groups_.get_state(group).is_backfill_blocked ||
                                     space.available_bytes + space.reclaimable_bytes <=
                                         groups_.get_state(group).backfill_retry_bytes),
        .live_bytes = store.get_live_bytes(group),
        .missing_versions = groups_.get_missing_versions(group)};
    reply.groups.push_back(report);
    reply.groups.back().has_recent_conflict =
        context_.now() < groups_.get_state(group).conflict_expiry_time;
    reply.groups.back().has_request = groups_.get_state(group).requested_epoch == report.epoch;
    reply.groups.back().failed_sources = groups_.get_state(group).failed_sources;
    // The map drops old end indexes only when all members are complete.
    const SyncedState state{report.is_complete ? report.epoch / (kRetainedEpochEndCount / 2) : 0,
                            store.get_loss_count(group), groups_.get_state(group).backfill_count,
                            report.has_damage};
    if (report.has_damage) {
      synced_states_[group] = state;
    } else if (synced_states_[group] != state) {
      unsynced_states[group] = state;
      reply.groups.back().is_unsynced = true;
    }
  }
  return {std::move(reply), std::move(unsynced_states)};
}

Task<StatusOr<UpdateMapReply>> ControlService::handle(UpdateMapRequest request) {
  LDFS_CO_RETURN_IF_ERROR(
      check_feature_level(context_.runtime.release, request.delta.feature_level));
  for (const GroupEntry& entry : request.delta.groups) {
    const GroupEntry& known = groups_.get_entry(entry.id);
    if (entry.revision > known.revision && entry.epoch < known.epoch) {
      co_return make_error(ESTALE, "the map takes group {} back from epoch {} to {}", entry.id,
                           known.epoch, entry.epoch);
    }
  }
  groups_.apply_delta(request.delta);
  co_return UpdateMapReply{groups_.get_map().get_revision()};
}

Task<StatusOr<DeleteInodesReply>> ControlService::handle(DeleteInodesRequest request) {
  co_await context_.recovery.delete_inodes(request.inodes);
  if (request.completed_boot_id == context_.self.boot_id) {
    context_.has_earlier_deletions = true;
    context_.recovery.end_recovery();
  }
  co_return DeleteInodesReply{context_.self.boot_id};
}

bool ControlService::is_current(const GroupEntry& entry) const {
  return groups_.get_entry(entry.id).epoch == entry.epoch;
}

void ControlService::seal_entry(const GroupEntry& entry) {
  groups_.apply_entry(entry);
  if (is_current(entry)) groups_.seal(entry.id);
}

Task<StatusOr<SealReply>> ControlService::handle(SealRequest request) {
  for (const GroupEntry& entry : request.groups) seal_entry(entry);
  // Described before the sync, which makes only the records appended until now durable.
  SealReply reply{context_.self};
  for (const GroupEntry& entry : request.groups) reply.results.push_back(describe_log(entry));
  for (const ServerId peer : request.probed_peers) {
    Task<StatusOr<ConfirmEpochsReply>> probe =
        request.has_large_probes
            ? large_probe_channels_.call(peer, make_large_probe(), kLargeProbeTimeout)
            : channels_.call(peer, ConfirmEpochsRequest{}, kProbeTimeout);
    LDFS_CO_RETURN_IF_ERROR((co_await probe).status());
  }
  if (request.needs_sync) {
    const Status status = co_await context_.store.try_sync();
    // A record that waits for space was never acknowledged, so a read-only epoch does not need it.
    if (get_errno(status) != ENOSPC || request.groups.empty()) LDFS_CO_RETURN_IF_ERROR(status);
  }
  co_return reply;
}

SealResult ControlService::describe_log(const GroupEntry& entry) const {
  if (!is_current(entry)) return {.is_superseded = true};
  LDFS_CHECK(groups_.is_sealed(entry.id), "group {} reports a log that can still grow", entry.id);
  const uint64_t commit_index = context_.store.get_commit_index(entry.id, entry.write_epoch);
  uint64_t last_index = commit_index;
  while (context_.store.find_pending(entry.id, {entry.write_epoch, last_index + 1}) != nullptr) {
    ++last_index;
  }
  uint64_t durable_index = last_index;
  while (durable_index > commit_index &&
         !context_.store.has_durable_pending(entry.id, {entry.write_epoch, durable_index})) {
    --durable_index;
  }
  const GroupState& state = groups_.get_state(entry.id);
  const TimePoint now = context_.now();
  return {.commit_index = commit_index,
          .last_index = last_index,
          .durable_index = durable_index,
          .is_complete = groups_.is_complete(entry.id),
          .age_bounds = state.ages.list_bounds(now),
          .conflict_retention = std::max(state.conflict_expiry_time, now) - now};
}

Task<StatusOr<PrepareReply>> ControlService::handle(PrepareRequest request) {
  std::vector<Task<Status>> copies;
  for (TailCopy& tail : request.tails) {
    seal_entry(tail.group);
    tail.age_bounds.push_back({{tail.group.write_epoch, tail.end_index + 1}});
    GroupState& state = groups_.get_state(tail.group.id);
    state.ages.add_bounds(tail.age_bounds, context_.now());
    if (std::ranges::count(tail.group.members, context_.self) == 0) {
      groups_.store_copied_ages(tail.group.id);
      state.copied_age_sources.clear();
      state.age_sources = tail.group.members;
      std::erase_if(state.age_sources,
                    [this](const Member& member) { return member.server == context_.self.server; });
    }
    state.conflict_expiry_time =
        std::max(state.conflict_expiry_time, context_.now() + tail.conflict_retention);
    copies.push_back(copy_tail(tail));
  }
  const std::vector<Status> statuses =
      co_await wait_for_all(context_.runtime.clock, std::move(copies));
  PrepareReply reply{context_.self};
  for (size_t index = 0; index < statuses.size(); ++index) {
    const TailCopy& tail = request.tails[index];
    if (!statuses[index].ok()) {
      log_warning("tail copy of group {} failed: {}", tail.group.id, get_message(statuses[index]));
    }
    reply.results.push_back(
        {statuses[index].ok() && is_current(tail.group), will_be_complete(tail)});
  }
  co_return reply;
}

bool ControlService::has_record(GroupId group, Version version) const {
  return context_.store.find_pending(group, version) != nullptr ||
         context_.store.get_coverage(group).contains_value(version);
}

Task<Status> ControlService::copy_tail(TailCopy tail) {
  Store& store = context_.store;
  const GroupId group = tail.group.id;
  for (Version next{tail.group.write_epoch, tail.commit_index + 1}; next.index <= tail.end_index;
       ++next.index) {
    if (has_record(group, next)) continue;
    const FetchTailRequest request{group, next, tail.end_index};
    const TimePoint send_time = context_.now();
    StatusOr<FetchTailReply> reply =
        co_await channels_.call(tail.source, request, kFetchTailTimeout);
    if (!reply.ok()) co_return reply.status();
    // Another manager may have fixed a lower end index meanwhile.
    if (!is_current(tail.group))
      co_return make_error(ESTALE, "epoch {} has ended", tail.group.epoch);
    groups_.get_state(group).ages.add_entries({std::move(reply->ages)}, context_.now(),
                                              context_.now() - send_time);
    for (Record& record : reply->records) {
      if (has_record(group, record.extent.version)) continue;
      if (!record.extent.verify_payload()) {
        co_return make_error(EBADMSG, "a record does not match its checksum");
      }
      if (!context_.has_space(get_record_cost(record.extent))) {
        co_return make_error(ENOSPC, "no space for the tail");
      }
      hit_probe<"server.tail_copied">();
      const WriteAges& ages = groups_.get_state(group).ages;
      const TimePoint now = context_.now();
      MeasuredTimes times = ages.get_max_times(record.extent.version, now);
      if (record.extent.kind == ExtentKind::kTombstone) {
        times.start_time = ages.find_min_start_time({record.extent.version}, now)
                               .value_or(now - kMaxTombstoneAge)
                               .time_since_epoch();
      }
      store.append(std::move(record), 0s, times);
    }
  }
  // No snapshot is needed: recovery finds these records in the log, and the end index in the map
  // commits them. Holders keep their copies until a heartbeat reports the coverage as synced.
  co_return co_await store.sync_pending(group, {tail.group.write_epoch, tail.end_index});
}

bool ControlService::will_be_complete(const TailCopy& tail) const {
  VersionSet coverage = context_.store.get_coverage(tail.group.id);
  coverage.insert_all(get_empty_versions(tail.group));
  for (const Record* record : context_.store.list_pending(tail.group.id)) {
    coverage.insert(get_record_coverage(record->extent.version));
  }
  return coverage.contains(get_required_versions(tail.group, tail.end_index));
}

}  // namespace ldfs
