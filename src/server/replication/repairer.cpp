#include "server/replication/repairer.h"

#include "common/log.h"
#include "common/probe.h"
#include "protocol/peer_messages.h"
#include "replication/epoch_history.h"
#include "server/read/extent_lookup.h"
#include "server/replication/pacer.h"

namespace ldfs {
namespace {

constexpr Duration kFetchTimeout = 3s;
constexpr Duration kCompareTimeout = 30s;
constexpr Duration kMinRepairInterval = 1s;
constexpr int kMaxScrubRepairAttempts = 3;
constexpr Duration kScrubRepairRetryDelay = 100ms;

}  // namespace

Repairer::Repairer(ServerContext& context, GroupTable& groups, PeerChannels& channels)
    : context_(context), groups_(groups), channels_(channels) {
  tasks_.spawn(run_periodic_scrub());
  tasks_.spawn(run_damage_repair());
}

Task<FetchResult> Repairer::fetch_extents(GroupId group, std::span<const Extent> extents) {
  std::vector<Extent> missing;
  std::ranges::copy_if(extents, std::back_inserter(missing),
                       [](const Extent& extent) { return extent.kind == ExtentKind::kDamaged; });
  std::vector<Extent> parts;
  bool have_all_answered = true;
  bool has_superseded_parts = false;
  for (const ServerId server : list_copy_servers(groups_.get_entry(group))) {
    if (server == context_.self.server || missing.empty()) continue;
    const FetchRangeRequest request{group, missing};
    StatusOr<FetchRangeReply> reply = co_await channels_.call(server, request, kFetchTimeout);
    if (!reply.ok() || !std::ranges::all_of(reply->extents, &Extent::has_valid_payload)) {
      have_all_answered = false;
      continue;
    }
    if (!reply->deleted_inodes.empty()) {
      co_await context_.recovery.delete_inodes(reply->deleted_inodes);
    }
    missing = subtract_parts(subtract_parts(missing, reply->extents), reply->superseded_parts);
    has_superseded_parts |= !reply->superseded_parts.empty();
    std::ranges::move(reply->extents, std::back_inserter(parts));
  }
  std::ranges::sort(parts, {}, &Extent::get_first_key);
  co_return FetchResult{std::move(parts), std::move(missing), have_all_answered,
                        has_superseded_parts};
}

Task<RepairResult> Repairer::repair_extents(GroupId group, std::span<const Extent> extents) {
  auto [parts, missing, have_all_answered, has_superseded_parts] =
      co_await fetch_extents(group, extents);
  Status install_status;
  if (!parts.empty() && groups_.holds_copy(group)) {
    install_status =
        co_await context_.store.install(group, parts, context_.credit_pool.granted_bytes);
    if (install_status.ok()) {
      hit_probe<"server.extent_repaired">();
      for (const Extent& part : parts) context_.metrics.repaired_bytes += part.range.size();
    }
  }
  if (missing.empty()) {
    co_return RepairResult{
        .parts = std::move(parts),
        .status = has_superseded_parts
                      ? make_refusal_status(Refusal::kBusy, "a damaged extent has been overwritten")
                      : OkStatus(),
        .install_status = install_status};
  }
  // An overwrite or truncate during the repair also removes the version from the other servers.
  const uint64_t damaged_bytes = co_await count_damaged_bytes(group, missing);
  groups_.get_state(group).has_unrepairable_damage |= damaged_bytes > 0;
  const std::string message = fmt::format("no reachable server has a valid copy of [{}, {})",
                                          missing.front().range.begin, missing.front().range.end);
  co_return RepairResult{std::move(parts), std::move(missing), damaged_bytes,
                         have_all_answered && damaged_bytes > 0
                             ? make_status(EIO, message)
                             : make_refusal_status(Refusal::kBusy, message),
                         install_status};
}

Task<uint64_t> Repairer::count_damaged_bytes(GroupId group, std::span<const Extent> damaged) {
  uint64_t damaged_bytes = 0;
  const auto file_sizes = co_await visit_stored_extents(
      context_, group, damaged, [&](size_t index, const Extent& stored) {
        if (stored.kind == ExtentKind::kDamaged && stored.version == damaged[index].version) {
          damaged_bytes += stored.range.size();
        }
      });
  co_return file_sizes.ok() ? damaged_bytes : 0;
}

Task<StatusOr<ScrubReply>> Repairer::handle(ScrubRequest request) {
  const GroupId group = request.group;
  Store& store = context_.store;
  const uint64_t initial_loss_count = store.get_loss_count(group);
  ScrubReply reply;
  while (groups_.holds_copy(group)) {
    const uint64_t loss_count = store.get_loss_count(group);
    const uint64_t backfill_count = groups_.get_state(group).backfill_count;
    StatusOr<ScrubReply> result = co_await scrub_group(group, ScrubMode::kRequested);
    if (!result.ok()) {
      // A scrub can fail because its copy is dropped meanwhile, or loses an index page.
      if (store.get_loss_count(group) == loss_count) co_return result;
      continue;
    }
    result->repaired_bytes += reply.repaired_bytes;
    reply = *result;
    if (store.get_loss_count(group) != initial_loss_count || groups_.is_primary(group)) {
      co_await wait_for_backfill(group);
    }
    // A backfill installs extents behind the scan's cursor, and copies damaged ones as damaged.
    if (groups_.get_state(group).backfill_count == backfill_count) break;
  }
  if (groups_.holds_copy(group)) {
    const bool is_scan_complete = groups_.is_complete(group);
    const bool has_lost_extents = store.get_loss_count(group) != initial_loss_count;
    LDFS_CO_RETURN_IF_ERROR(co_await store.sync_repairs());
    reply.is_complete_member =
        is_scan_complete && groups_.is_member(group) && groups_.is_complete(group);
    reply.has_lost_extents =
        has_lost_extents && groups_.holds_copy(group) && !reply.is_complete_member;
  }
  reply.copy_servers = list_copy_servers(groups_.get_entry(group));
  co_return reply;
}

Task<StatusOr<ScrubReply>> Repairer::handle(ScrubShardFilesRequest /*request*/) {
  const StatusOr<uint64_t> store_bytes = co_await context_.store.verify_metadata(std::nullopt);
  LDFS_CO_RETURN_IF_ERROR(store_bytes.status());
  const StatusOr<uint64_t> recovery_bytes = co_await context_.recovery.verify_files();
  LDFS_CO_RETURN_IF_ERROR(recovery_bytes.status());
  if (*store_bytes != 0) LDFS_CO_RETURN_IF_ERROR(co_await context_.store.sync_repairs());
  co_return ScrubReply{.repaired_bytes = *store_bytes + *recovery_bytes};
}

Task<> Repairer::wait_for_backfill(GroupId group) {
  GroupState& state = groups_.get_state(group);
  while (groups_.needs_backfill(group) && !state.is_backfill_blocked) co_await state.changed.wait();
}

Task<StatusOr<ScrubReply>> Repairer::scrub_group(GroupId group, ScrubMode mode) {
  const VersionSet all_versions{{{{0, 0}, {UINT32_MAX, 0}}}};
  const StatusOr<uint64_t> metadata_bytes = co_await context_.store.verify_metadata(group);
  if (mode == ScrubMode::kRequested) LDFS_CO_RETURN_IF_ERROR(metadata_bytes.status());
  ScrubReply reply{.repaired_bytes = metadata_bytes.value_or(0)};
  Pacer pacer(context_);
  for (std::optional<ScanCursor> cursor = ScanCursor{}; cursor;) {
    StatusOr<ScanPage> page = co_await context_.store.scan(group, all_versions, *cursor,
                                                           context_.options.copy_page_bytes);
    if (!page.ok()) co_return page.status();
    for (const Extent& extent : page->extents) {
      if (extent.kind == ExtentKind::kTombstone || extent.kind == ExtentKind::kEncoded) continue;
      reply.checked_bytes += extent.range.size();
      context_.metrics.scrubbed_bytes += extent.range.size();
    }
    const Status install_status = co_await repair_page(group, page->extents, reply);
    if (mode == ScrubMode::kRequested && !install_status.ok()) {
      co_return add_context(install_status, "cannot store a repaired extent");
    }
    cursor = page->next_cursor;
    if (mode == ScrubMode::kRequested) {
      reply.mismatched_bytes += co_await compare_with_members(group, std::move(page->extents));
    } else {
      co_await pacer.finish_step();
    }
  }
  groups_.get_state(group).has_unrepairable_damage = reply.unrecoverable_bytes != 0;
  if (reply.repaired_bytes + reply.unrecoverable_bytes + reply.mismatched_bytes != 0) {
    log_warning("scrub of group {}: repaired_bytes={} unrecoverable_bytes={} mismatched_bytes={}",
                group, reply.repaired_bytes, reply.unrecoverable_bytes, reply.mismatched_bytes);
    LDFS_CO_RETURN_IF_ERROR(co_await context_.store.sync_repairs());
  }
  co_return reply;
}

// One attempt does not prove a loss: the connection to a restarted server is reset at its first
// use, and a copy can move between the requests to its old and its new server.
Task<Status> Repairer::repair_page(GroupId group, std::vector<Extent> extents, ScrubReply& reply) {
  for (int attempt = 1;; ++attempt) {
    RepairResult repair = co_await repair_extents(group, extents);
    if (repair.install_status.ok()) {
      for (const Extent& part : repair.parts) reply.repaired_bytes += part.range.size();
    }
    if (!repair.install_status.ok() || repair.still_damaged_bytes == 0 ||
        attempt == kMaxScrubRepairAttempts) {
      reply.unrecoverable_bytes += repair.still_damaged_bytes;
      co_return repair.install_status;
    }
    extents = std::move(repair.missing_parts);
    co_await sleep_for(context_.runtime.clock, kScrubRepairRetryDelay);
  }
}

Task<uint64_t> Repairer::compare_with_members(GroupId group, std::vector<Extent> extents) {
  // An accepted data loss leaves partial copies of the older inodes, which no client can read.
  const InodeId first_inode = groups_.get_entry(group).first_inode;
  std::erase_if(extents, [&](const Extent& extent) {
    return extent.kind != ExtentKind::kData || extent.inode < first_inode;
  });
  for (Extent& extent : extents) extent.payload.data = {};
  const CompareExtentsRequest request{group, std::move(extents)};
  uint64_t mismatched_bytes = 0;
  for (const Member& member : std::vector(groups_.get_entry(group).members)) {
    if (member.server == context_.self.server || request.extents.empty()) continue;
    // The caller scrubs that member too, and learns there that it is unreachable.
    const auto reply = co_await channels_.call(member.server, request, kCompareTimeout);
    if (reply.ok()) mismatched_bytes += reply->mismatched_bytes;
  }
  co_return mismatched_bytes;
}

Task<> Repairer::run_periodic_scrub() {
  // A random start, so that a server that restarts often still reaches every group.
  for (uint64_t turn = context_.runtime.random.generate_uint64();; ++turn) {
    const auto& held_groups = groups_.get_held_groups();
    const auto group_count = static_cast<int64_t>(std::max<size_t>(held_groups.size(), 16));
    co_await sleep_for(context_.runtime.clock, context_.options.scrub_interval / group_count);
    if (turn % group_count == 0) (co_await handle(ScrubShardFilesRequest{})).IgnoreError();
    if (held_groups.empty()) continue;
    const GroupId group =
        *std::next(held_groups.begin(), static_cast<int64_t>(turn % held_groups.size()));
    (co_await scrub_group(group, ScrubMode::kBackground)).IgnoreError();
  }
}

// Damage seldom comes alone, so one known damaged extent causes a scrub of its whole group.
Task<> Repairer::run_damage_repair() {
  for (Duration delay = kMinRepairInterval;;) {
    co_await sleep_for(context_.runtime.clock, delay);
    const TimePoint start_time = context_.now();
    for (const GroupId group : absl::btree_set<GroupId>(groups_.get_held_groups())) {
      if (suspected_groups_.erase(group) == 0 && !context_.store.has_damage(group)) continue;
      (co_await scrub_group(group, ScrubMode::kBackground)).IgnoreError();
    }
    delay = std::max(kMinRepairInterval, 2 * (context_.now() - start_time));
  }
}

}  // namespace ldfs
