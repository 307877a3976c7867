#include "server/replication/peer_service.h"

#include <map>

#include "common/file_register.h"
#include "common/system_inode.h"
#include "server/read/extent_lookup.h"

namespace ldfs {
namespace {

constexpr size_t kMaxDeletedIntervalsPerPage = 65536;

// Lists the deleted files that had extents or registers in the key range of `page`. Ends `page`
// early if either kind has too many deleted intervals.
void add_deleted_inodes(const InodeSet& deleted_inodes, ScanCursor cursor, ScanReply& page) {
  const InodeId end_inode = page.next_cursor ? page.next_cursor->inode + 1 : UINT64_MAX;
  page.deleted_inodes =
      deleted_inodes.select_overlapping({cursor.inode, end_inode}, kMaxDeletedIntervalsPerPage);
  if (page.deleted_inodes.intervals.size() == kMaxDeletedIntervalsPerPage) {
    page.next_cursor = {.inode = page.deleted_inodes.intervals.back().begin};
  } else if (is_register_inode(end_inode - 1)) {
    const InodeSet files = deleted_inodes.select_overlapping(
        {get_file_inode(std::max(cursor.inode, kFirstRegisterInode)),
         get_file_inode(end_inode - 1) + 1},
        kMaxDeletedIntervalsPerPage);
    page.deleted_inodes.insert_all(files);
    if (files.intervals.size() == kMaxDeletedIntervalsPerPage)
      page.next_cursor = {.inode = make_register_inode(files.intervals.back().begin)};
  }
}

Status make_unknown_deletions_error() {
  return make_error(EAGAIN, "the source has not received the deleted inodes since its restart");
}

// The requester knows that the versions of `targets` are committed; this server may not know it
// yet. Removes the targets that a pending record has, and adds their contents to `parts`.
void take_pending_parts(const Store& store, GroupId group, std::vector<Extent>& targets,
                        std::vector<Extent>& parts) {
  std::map<Version, std::vector<Extent>> split_records;
  std::erase_if(targets, [&](const Extent& target) {
    const Record* record = store.find_pending(group, target.version);
    if (record == nullptr) return false;
    std::vector<Extent>& extents = split_records[target.version];
    if (extents.empty()) extents = split_list(record->extent);
    const auto next =
        std::ranges::upper_bound(extents, target.get_first_key(), {}, &Extent::get_first_key);
    if (next == extents.begin() || !std::prev(next)->range.contains(target.range)) return false;
    parts.push_back(clip_extent(*std::prev(next), target.range));
    return true;
  });
}

// Compares another server's extent with those that this store has in its range.
struct Comparison {
  uint32_t checksum = 0;
  uint64_t matching_version_bytes = 0;
  bool is_damaged_or_changed = false;

  void add_extent(const Extent& expected, const Extent& stored) {
    is_damaged_or_changed |= stored.kind != ExtentKind::kData || stored.version > expected.version;
    if (stored.version == expected.version) matching_version_bytes += stored.range.size();
    checksum = compute_crc32c(stored.payload.data.view(), checksum);
  }

  // Returns 0 if the copies agree or cannot be compared.
  uint64_t count_mismatched_bytes(const Extent& expected, const FileSize& file_size) const {
    if (is_damaged_or_changed) return 0;
    if (matching_version_bytes == expected.range.size()) {
      return checksum == expected.payload.checksum ? 0 : expected.range.size();
    }
    const bool may_be_truncated = file_size.newest_tombstone > expected.version;
    return may_be_truncated ? 0 : expected.range.size() - matching_version_bytes;
  }
};

}  // namespace

Task<StatusOr<ConfirmEpochsReply>> PeerService::handle(ConfirmEpochsRequest request) {
  ConfirmEpochsReply reply{.padding = std::move(request.padding)};
  for (const auto& [group, epoch, boot_id] : request.epochs) {
    // A process that has not heard of the epoch cannot have sealed it.
    const bool is_current =
        groups_.get_entry(group).epoch < epoch || groups_.is_active(group, epoch);
    if (boot_id != context_.self.boot_id || !is_current) reply.refused_groups.push_back(group);
  }
  co_return reply;
}

Task<StatusOr<FetchTailReply>> PeerService::handle(FetchTailRequest request) const {
  FetchTailReply reply;
  uint64_t cost = 0;
  for (Version version = request.first;
       version.index <= request.last_index && cost < context_.options.copy_page_bytes;
       ++version.index) {
    const Record* record = context_.store.find_pending(request.group, version);
    if (record == nullptr) {
      co_return make_error(ESTALE, "record ({}, {}) of group {} is not pending", version.epoch,
                           version.index, request.group);
    }
    cost += get_record_cost(record->extent);
    reply.records.push_back(*record);
    const WriteAges& ages = groups_.get_state(request.group).ages;
    if (const auto age = ages.find_record_age(version, context_.now())) reply.ages.push_back(*age);
  }
  co_return reply;
}

Task<StatusOr<FetchAgesReply>> PeerService::handle(FetchAgesRequest request) {
  if (groups_.get_entry(request.group).epoch == 0) co_return FetchAgesReply{};
  const GroupState& state = groups_.get_state(request.group);
  FetchAgesReply reply = state.ages.list_entries(context_.now());
  reply.boot_id = context_.self.boot_id;
  reply.pending_sources = state.age_sources;
  co_return reply;
}

Task<StatusOr<ScanReply>> PeerService::handle(ScanRequest request) {
  groups_.apply_entry(request.group);
  Store& store = context_.store;
  const GroupId group = request.group.id;
  ScanReply reply{.versions = request.versions.intersect(store.get_coverage(group))};
  if (reply.versions.empty()) co_return reply;
  if (!context_.has_earlier_deletions) co_return make_unknown_deletions_error();

  const uint64_t loss_count = store.get_loss_count(group);
  StatusOr<ScanPage> page = co_await store.scan(
      group, reply.versions, request.cursor,
      std::clamp<uint64_t>(request.page_bytes, 1, context_.options.copy_page_bytes));
  if (!page.ok()) co_return page.status();
  if (store.get_loss_count(group) != loss_count) {
    co_return make_error(EAGAIN, "group {} lost extents during the scan", group);
  }
  reply.extents = std::move(page->extents);
  reply.next_cursor = page->next_cursor;
  reply.capacity_bytes = store.get_space().capacity_bytes;
  reply.live_bytes = groups_.count_live_bytes();
  reply.files = context_.recovery.find_files(reply.extents);
  add_deleted_inodes(store.get_deleted_inodes(), request.cursor, reply);
  if (!reply.next_cursor) {
    reply.applied_writes = store.list_applied(group);
    reply.expired_version = store.get_expired_version(group);
  }
  co_return reply;
}

Task<StatusOr<FetchRangeReply>> PeerService::handle(FetchRangeRequest request) {
  const std::vector<Extent>& damaged = request.damaged;
  FetchRangeReply reply;
  std::vector<Extent> targets = damaged;
  take_pending_parts(context_.store, request.group, targets, reply.extents);
  std::vector<bool> is_found(targets.size());
  // Of a version in the coverage, the store lacks only the bytes that a newer version has replaced.
  const VersionSet coverage = context_.store.get_coverage(request.group);
  const uint64_t loss_count = context_.store.get_loss_count(request.group);
  std::vector<Extent> current_parts;
  const auto file_sizes = co_await visit_stored_extents(
      context_, request.group, targets, [&](size_t index, Extent stored) {
        if (stored.version != targets[index].version) return;
        if (coverage.contains_value(stored.version)) {
          current_parts.push_back({stored.inode, stored.range});
        }
        if (stored.kind == ExtentKind::kDamaged) return;
        is_found[index] = true;
        reply.extents.push_back(std::move(stored));
      });
  if (!file_sizes.ok()) co_return file_sizes.status();
  if (std::ranges::count(is_found, false) > 0 && !context_.has_earlier_deletions) {
    co_return make_unknown_deletions_error();
  }
  for (const Extent& extent : damaged) {
    if (context_.store.is_deleted(extent.inode)) {
      reply.deleted_inodes.insert({extent.inode, extent.inode + 1});
    }
  }
  std::ranges::sort(reply.extents, {}, &Extent::get_first_key);
  if (context_.store.get_loss_count(request.group) == loss_count) {
    std::erase_if(targets,
                  [&](const Extent& target) { return !coverage.contains_value(target.version); });
    std::ranges::sort(current_parts, {}, &Extent::get_first_key);
    reply.superseded_parts = subtract_parts(targets, current_parts);
  }
  co_return reply;
}

Task<StatusOr<ReadSystemFileReply>> PeerService::handle(ReadSystemFileRequest request) {
  const auto& [group, inode, range] = request;
  if (!is_system_inode(inode) || range.empty() || range.end > kMaxStripeSize) {
    co_return make_error(EINVAL, "[{}, {}) of inode {} is no range of a system file", range.begin,
                         range.end, inode);
  }
  const auto find_complete_epoch = [&]() -> Epoch {
    const GroupEntry& entry = groups_.get_entry(request.group);
    const bool has_all_records =
        std::ranges::any_of(entry.write_members, [&](const Member& member) {
          return member.server == context_.self.server && member.disk_id == context_.self.disk_id;
        });
    return has_all_records && groups_.is_complete(request.group) ? entry.write_epoch : 0;
  };
  ReadSystemFileReply reply{
      .complete_epoch = find_complete_epoch(),
      .has_restarted =
          std::ranges::count(groups_.get_entry(group).write_members, context_.self) == 0};
  // First, so that a record that commits meanwhile is not missed.
  for (const Record* record : context_.store.list_pending(group)) {
    if (record->extent.inode == inode && record->extent.range.overlaps(range)) {
      std::ranges::move(split_list(record->extent), std::back_inserter(reply.extents));
    }
  }
  StatusOr<RangeContents> contents = co_await context_.store.read(group, inode, {range}, {});
  LDFS_CO_RETURN_IF_ERROR(contents.status());
  std::ranges::move(contents->extents, std::back_inserter(reply.extents));
  reply.complete_epoch = std::min(reply.complete_epoch, find_complete_epoch());
  co_return reply;
}

Task<StatusOr<CompareExtentsReply>> PeerService::handle(CompareExtentsRequest request) {
  Store& store = context_.store;
  const GroupId group = request.group;
  CompareExtentsReply reply;
  // Coverage implies the extents only when no newer record can be on its way.
  if (!groups_.is_complete(group) || !store.list_pending(group).empty()) co_return reply;
  std::vector<Extent>& expected = request.extents;
  std::erase_if(expected, [&](const Extent& extent) {
    return !store.get_coverage(group).contains_value(extent.version);
  });
  const uint64_t loss_count = store.get_loss_count(group);
  std::vector<Comparison> comparisons(expected.size());
  const auto file_sizes = co_await visit_stored_extents(
      context_, group, expected, [&](size_t index, const Extent& stored) {
        comparisons[index].add_extent(expected[index], stored);
      });
  if (!file_sizes.ok() || !groups_.is_member(group) || store.get_loss_count(group) != loss_count) {
    co_return reply;
  }
  for (size_t index = 0; index < expected.size(); ++index) {
    if (store.is_deleted(expected[index].inode)) continue;
    reply.mismatched_bytes +=
        comparisons[index].count_mismatched_bytes(expected[index], (*file_sizes)[index]);
  }
  co_return reply;
}

}  // namespace ldfs
