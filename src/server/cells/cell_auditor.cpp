#include "server/cells/cell_auditor.h"

#include "common/log.h"
#include "common/probe.h"
#include "parity/shadow_reader.h"
#include "server/replication/pacer.h"

namespace ldfs {
namespace {

// The store does not announce damage or a loss of its index.
constexpr Duration kPollInterval = 250ms;
constexpr Duration kMaxRetryDelay = 8s;
constexpr Duration kReadTimeout = 5s;
constexpr size_t kConcurrentCellCount = 4;
// Positions that are audited together share their syncs.
constexpr size_t kAuditTaskCount = 2;
constexpr size_t kShadowsPerYield = 256;

}  // namespace

CellAuditor::CellAuditor(ServerContext& context, const GroupTable& groups, CellStore& cells,
                         CellNetwork& network)
    : context_(context), groups_(groups), cells_(cells), network_(network) {
  for (const GroupId group : store_.list_groups()) {
    if (is_cell_group(group)) audits_.try_emplace(group);
  }
}

Task<StatusOr<EmptyReply>> CellAuditor::handle(SetShadowsRequest request) {
  for (const Shadow& shadow : request.shadows) LDFS_CO_RETURN_IF_ERROR(check_shadow(shadow));
  if (request.list_id == list_id_) co_return EmptyReply{};
  list_id_ = request.list_id;
  shadows_ = std::make_shared<const std::vector<Shadow>>(std::move(request.shadows));
  copy_sources_.clear();
  changed_.notify_all();
  if (!tasks_.empty()) co_return EmptyReply{};
  for (size_t count = 0; count < kAuditTaskCount; ++count) tasks_.spawn(run_audits());
  tasks_.spawn(run_periodic_scrub());
  co_return EmptyReply{};
}

Task<StatusOr<EmptyReply>> CellAuditor::handle(MoveCellsRequest request) {
  const auto is_current = [&] {
    return list_id_ != 0 && request.list_id == list_id_ &&
           request.table_revision == get_table_revision(groups_.get_map().get_code_tables());
  };
  if (!is_current()) co_return make_error(ESTALE, "the server has other shadows or code tables");
  copy_sources_.clear();
  for (const auto& [group, source] : request.copies) {
    if (!is_cell_group(group) ||
        locate_shard(group, context_.self.get_shard_count()) != context_.shard_index) {
      continue;
    }
    copy_sources_[group] = source;
    audits_.try_emplace(group);
  }
  changed_.notify_all();
  for (const GroupId group : request.dropped_groups) {
    if (!audits_.contains(group)) continue;
    co_await cells_.drop_group(group, *shadows_,
                               [&] { return is_current() && !must_complete(group); });
  }
  co_return EmptyReply{};
}

bool CellAuditor::must_complete(GroupId group) const {
  return cells_.is_owner(group) || copy_sources_.contains(group);
}

bool CellAuditor::is_abandoned(const Shadow& shadow) const {
  const CodeTable* table =
      find_code_table(groups_.get_map().get_code_tables(), shadow.data_cell_count);
  return table != nullptr &&
         std::ranges::binary_search(table->abandoned_shadows, shadow.get_inode());
}

void CellAuditor::update_audits() {
  const std::span<const CodeTable> tables = groups_.get_map().get_code_tables();
  if (std::exchange(table_revision_, get_table_revision(tables)) != get_table_revision(tables)) {
    for (const GroupId group : list_owned_groups(tables, context_.self.server)) {
      if (cells_.is_owner(group)) audits_.try_emplace(group);
    }
  }
  for (auto& [group, audit] : audits_) {
    if (audit.state == CellState::kComplete &&
        (audit.loss_count != store_.get_loss_count(group) ||
         (store_.has_damage(group) && !audit.has_seen_damage))) {
      audit.state = CellState::kUnknown;
    }
  }
}

CellReport CellAuditor::make_report() {
  update_audits();
  CellReport report{.list_id = list_id_};
  for (const auto& [group, audit] : audits_) {
    const uint64_t live_bytes = store_.get_live_bytes(group);
    if (live_bytes == 0 && !must_complete(group)) continue;
    report.groups.push_back(
        {group, live_bytes, audit.state, audit.list_id == list_id_, audit.lost_file});
  }
  return report;
}

// The damage that an audit leaves is in a shadow that is not complete yet, and may hide new damage.
bool CellAuditor::is_audit_due(GroupId group, const Audit& audit) const {
  if (audit.is_running || !must_complete(group)) return false;
  if (audit.list_id != list_id_ || audit.state == CellState::kUnknown) return true;
  return (audit.state != CellState::kComplete || audit.has_seen_damage) &&
         context_.now() >= audit.retry_time;
}

Task<> CellAuditor::run_audits() {
  while (true) {
    update_audits();
    bool has_audited = false;
    for (const auto& [group, audit] : audits_) {
      if (!is_audit_due(group, audit)) continue;
      has_audited = true;
      (co_await audit_group(group)).IgnoreError();
    }
    co_await changed_.wait_for(has_audited ? 1ms : kPollInterval);
  }
}

Task<StatusOr<CellAuditor::RepairCounts>> CellAuditor::audit_group(GroupId group) {
  Audit& audit = audits_[group];
  while (audit.is_running) co_await changed_.wait_for(kPollInterval);
  audit.is_running = true;
  const uint64_t list_id = list_id_;
  const uint64_t loss_count = store_.get_loss_count(group);
  const ShadowList shadows = shadows_;
  RepairCounts counts;
  Status status;
  for (size_t index = 0; index < shadows->size() && status.ok(); ++index) {
    if ((index + 1) % kShadowsPerYield == 0) co_await sleep_for(context_.runtime.clock, 1us);
    status = co_await repair_shadow(group, (*shadows)[index], counts);
    if (get_errno(status) == ENOENT) status = OkStatus();
  }
  const bool has_damage = store_.has_damage(group);
  // An earlier audit may have failed after it had installed the last cell.
  if (status.ok() && (counts.repaired_bytes != 0 || audit.state >= CellState::kIncomplete))
    status = co_await store_.sync_repairs();

  CellState state = counts.lost_bytes == 0 ? CellState::kComplete : CellState::kLost;
  if (!status.ok() && counts.lost_bytes == 0)
    state = get_errno(status) == ENOSPC ? CellState::kOutOfSpace : CellState::kIncomplete;
  if (!status.ok() && audit.retry_delay == 0s)
    log_warning("the rebuild of cell group {:x} is blocked: {}", group, get_message(status));
  const Duration retry_delay =
      state == CellState::kComplete && !has_damage
          ? 0s
          : std::clamp(2 * audit.retry_delay, kPollInterval, kMaxRetryDelay);
  audit = {.state = state,
           .list_id = list_id,
           .loss_count = loss_count,
           .has_seen_damage = has_damage,
           .retry_time = context_.now() + retry_delay,
           .retry_delay = retry_delay,
           .repaired_bytes = audit.repaired_bytes + counts.repaired_bytes,
           .lost_file = counts.lost_file};
  LDFS_CO_RETURN_IF_ERROR(status);
  co_return counts;
}

Task<Status> CellAuditor::repair_shadow(GroupId group, Shadow shadow, RepairCounts& counts) {
  const std::vector<GroupId> file_groups = cells_.list_file_groups(group, shadow);
  uint64_t expected_bytes = 0;
  for (const GroupId file_group : file_groups)
    expected_bytes += count_cell_bytes(shadow, file_group);
  if (expected_bytes == 0) co_return OkStatus();
  const auto stored_bytes = co_await store_.count_file_bytes(group, shadow.get_inode(), SIZE_MAX);
  LDFS_CO_RETURN_IF_ERROR(stored_bytes.status());
  if (*stored_bytes == expected_bytes && !store_.has_damage(group)) co_return OkStatus();

  Pacer pacer(context_);
  for (const GroupId file_group : file_groups) {
    const auto indexes = co_await cells_.list_missing_stripes(group, shadow, file_group);
    LDFS_CO_RETURN_IF_ERROR(indexes.status());
    for (size_t next = 0; next < indexes->size();) {
      if (!must_complete(group)) co_return make_error(ECANCELED, "the position has moved");
      if (!is_abandoned(shadow))
        audits_[group].state = std::max(audits_[group].state, CellState::kIncomplete);
      std::vector<Task<Status>> rebuilds;
      for (; next < indexes->size() && rebuilds.size() < kConcurrentCellCount; ++next)
        rebuilds.push_back(rebuild_cell(group, shadow, (*indexes)[next], counts));
      for (const Status& status :
           co_await wait_for_all(context_.runtime.clock, std::move(rebuilds)))
        LDFS_CO_RETURN_IF_ERROR(status);
      co_await pacer.finish_step();
    }
  }
  co_return OkStatus();
}

Task<Status> CellAuditor::rebuild_cell(GroupId group, Shadow shadow, uint64_t stripe_index,
                                       RepairCounts& counts) {
  const auto source = copy_sources_.find(group);
  const StatusOr<Buffer> cell = co_await read_cell(
      network_, shadow, stripe_index, CellPosition::from_group(group).cell_index,
      source == copy_sources_.end() ? std::nullopt : source->second, context_.now() + kReadTimeout);
  if (get_errno(cell.status()) == EIO) {
    hit_probe<"server.cell_lost">();
    if (is_abandoned(shadow)) co_return OkStatus();
    counts.lost_file = shadow.layout.inode;
    counts.lost_bytes += shadow.get_cell_range(stripe_index).size();
    co_return OkStatus();
  }
  // This server may not have the deletion yet, and must not report the position as complete if only
  // another server believes in it.
  if (get_errno(cell.status()) == ENOENT && cells_.check_not_deleted(shadow).ok())
    co_return make_status(EAGAIN, get_message(cell.status()));
  LDFS_CO_RETURN_IF_ERROR(cell.status());
  const bool is_damaged = store_.has_damage(group);
  // A copy for a move leaves room for the next writes.
  LDFS_CO_RETURN_IF_ERROR(co_await cells_.install_cell(
      group, shadow, stripe_index, make_payload(*cell),
      cells_.is_owner(group) ? 0 : store_.get_space().capacity_bytes / 16));
  hit_probe<"server.cell_rebuilt">();
  counts.repaired_bytes += cell->size();
  if (is_damaged) context_.metrics.repaired_bytes += cell->size();
  co_return OkStatus();
}

// The scan marks what is damaged.
Task<StatusOr<uint64_t>> CellAuditor::verify_checksums(GroupId group, bool is_paced) {
  const VersionSet all_versions{{{{0, 0}, {UINT32_MAX, 0}}}};
  uint64_t checked_bytes = 0;
  Pacer pacer(context_);
  for (std::optional<ScanCursor> cursor = ScanCursor{}; cursor;) {
    const StatusOr<ScanPage> page =
        co_await store_.scan(group, all_versions, *cursor, context_.options.copy_page_bytes);
    LDFS_CO_RETURN_IF_ERROR(page.status());
    for (const Extent& extent : page->extents) {
      checked_bytes += extent.range.size();
      context_.metrics.scrubbed_bytes += extent.range.size();
    }
    cursor = page->next_cursor;
    if (is_paced) co_await pacer.finish_step();
  }
  co_return checked_bytes;
}

Task<> CellAuditor::run_periodic_scrub() {
  // A random start, so that a server that restarts often still reaches every position.
  for (uint64_t turn = context_.runtime.random.generate_uint64();; ++turn) {
    const auto count = static_cast<int64_t>(std::max<size_t>(audits_.size(), 16));
    co_await sleep_for(context_.runtime.clock, context_.options.scrub_interval / count);
    if (audits_.empty()) continue;
    const GroupId group =
        std::next(audits_.begin(), static_cast<int64_t>(turn % audits_.size()))->first;
    (co_await store_.verify_metadata(group)).IgnoreError();
    (co_await verify_checksums(group, /*is_paced=*/true)).IgnoreError();
  }
}

// A cell that cannot be read is left to the scrub of its own position.
Task<StatusOr<uint64_t>> CellAuditor::count_mismatched_bytes(GroupId group, Shadow shadow) {
  uint64_t mismatched_bytes = 0;
  for (const GroupId file_group : cells_.list_file_groups(group, shadow)) {
    for (const uint64_t index : list_group_stripes(shadow, file_group)) {
      const auto parts = co_await cells_.read_ranges(group, shadow, shadow.get_cell_range(index),
                                                     {.allows_read_ahead = false});
      if (!parts.ok()) continue;
      const StatusOr<Buffer> expected =
          co_await read_cell(network_, shadow, index, CellPosition::from_group(group).cell_index,
                             std::nullopt, context_.now() + kReadTimeout);
      if (get_errno(expected.status()) == ETIMEDOUT) {
        co_return make_error(kUncomparedParityErrno, "cannot compare the parity: {}",
                             get_message(expected.status()));
      }
      if (!expected.ok()) continue;
      size_t offset = 0;
      for (const Payload& part : *parts) {
        if (part.data != expected->slice(offset, part.data.size()))
          mismatched_bytes += part.data.size();
        offset += part.data.size();
      }
    }
  }
  co_return mismatched_bytes;
}

Task<StatusOr<ScrubReply>> CellAuditor::handle(ScrubRequest request) {
  const GroupId group = request.group;
  ScrubReply reply;
  if (const auto owner = find_cell_owner(groups_.get_map().get_code_tables(), group))
    reply.copy_servers = {*owner};
  if (!cells_.is_owner(group)) co_return reply;
  if (list_id_ == 0) co_return make_error(EAGAIN, "the server has no list of the shadows yet");
  const uint64_t earlier_repaired_bytes = audits_[group].repaired_bytes;
  const StatusOr<uint64_t> metadata_bytes = co_await store_.verify_metadata(group);
  LDFS_CO_RETURN_IF_ERROR(metadata_bytes.status());
  const StatusOr<uint64_t> checked_bytes = co_await verify_checksums(group, /*is_paced=*/false);
  LDFS_CO_RETURN_IF_ERROR(checked_bytes.status());
  const StatusOr<RepairCounts> counts = co_await audit_group(group);
  LDFS_CO_RETURN_IF_ERROR(counts.status());
  if (*metadata_bytes != 0) LDFS_CO_RETURN_IF_ERROR(co_await store_.sync_repairs());
  reply.checked_bytes = *checked_bytes;
  reply.repaired_bytes = *metadata_bytes + audits_[group].repaired_bytes - earlier_repaired_bytes;
  reply.unrecoverable_bytes = counts->lost_bytes;
  const CellPosition position = CellPosition::from_group(group);
  if (position.cell_index < kDataCellCounts.at(position.code_id)) co_return reply;
  for (const ShadowList shadows = shadows_; const Shadow& shadow : *shadows) {
    const StatusOr<uint64_t> mismatched_bytes = co_await count_mismatched_bytes(group, shadow);
    LDFS_CO_RETURN_IF_ERROR(mismatched_bytes.status());
    reply.mismatched_bytes += *mismatched_bytes;
  }
  co_return reply;
}

}  // namespace ldfs
