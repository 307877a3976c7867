#include "server/peer_service.h"

namespace ldfs {
namespace {

constexpr size_t kMaxDeletedIntervalsPerPage = 65536;

// Ends `page` early if its key range has too many deleted intervals.
void add_deleted_inodes(const InodeSet& deleted_inodes, ScanCursor cursor, ScanReply& page) {
  const InodeId end_inode = page.next_cursor ? page.next_cursor->inode + 1 : UINT64_MAX;
  page.deleted_inodes =
      deleted_inodes.select_overlapping({cursor.inode, end_inode}, kMaxDeletedIntervalsPerPage);
  if (page.deleted_inodes.intervals.size() == kMaxDeletedIntervalsPerPage) {
    page.next_cursor = {.inode = page.deleted_inodes.intervals.back().begin};
  }
}

Status make_unknown_deletions_error() {
  return make_error(EAGAIN, "the source has not received the deleted inodes since its restart");
}

}  // namespace

Task<StatusOr<ConfirmEpochsReply>> PeerService::handle(ConfirmEpochsRequest request) {
  ConfirmEpochsReply reply;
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
    cost += get_record_cost(record->extent.get_data_size());
    reply.records.push_back(*record);
  }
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
  StatusOr<ScanPage> page =
      co_await store.scan(group, reply.versions, request.cursor, context_.options.copy_page_bytes);
  if (!page.ok()) co_return page.status();
  if (store.get_loss_count(group) != loss_count) {
    co_return make_error(EAGAIN, "group {} lost extents during the scan", group);
  }
  reply.extents = std::move(page->extents);
  reply.next_cursor = page->next_cursor;
  add_deleted_inodes(store.get_deleted_inodes(), request.cursor, reply);
  if (!reply.next_cursor) {
    reply.applied_writes = store.list_applied(group);
    reply.expired_version = store.get_expired_version(group);
  }
  co_return reply;
}

Task<StatusOr<FetchRangeReply>> PeerService::handle(FetchRangeRequest request) {
  const Extent& damaged = request.damaged;
  // The requester knows that the version is committed; this server may not know it yet.
  if (const Record* record = context_.store.find_pending(request.group, damaged.version);
      record != nullptr && record->extent.range.contains(damaged.range)) {
    Extent part = record->extent;
    part.payload = make_payload(
        part.payload.data.slice(damaged.range.begin - part.range.begin, damaged.range.size()));
    part.range = damaged.range;
    co_return FetchRangeReply{{std::move(part)}};
  }
  StatusOr<RangeContents> contents =
      co_await context_.store.read(request.group, damaged.inode, damaged.range);
  if (!contents.ok()) co_return contents.status();
  std::erase_if(contents->extents, [&](const Extent& extent) {
    return extent.kind != ExtentKind::kData || extent.version != damaged.version;
  });
  if (contents->extents.empty() && !context_.has_earlier_deletions) {
    co_return make_unknown_deletions_error();
  }
  co_return FetchRangeReply{std::move(contents->extents), context_.store.is_deleted(damaged.inode)};
}

Task<StatusOr<CompareExtentsReply>> PeerService::handle(CompareExtentsRequest request) {
  std::vector<Task<uint64_t>> comparisons;
  for (const Extent& extent : request.extents) {
    if (context_.store.get_coverage(request.group).contains_value(extent.version)) {
      comparisons.push_back(count_mismatched_bytes(request.group, extent));
    }
  }
  CompareExtentsReply reply;
  for (const uint64_t bytes :
       co_await wait_for_all(context_.runtime.clock, std::move(comparisons))) {
    reply.mismatched_bytes += bytes;
  }
  co_return reply;
}

// Returns 0 if the copies agree, or cannot be compared because this one is damaged or has changed.
Task<uint64_t> PeerService::count_mismatched_bytes(GroupId group, Extent expected) {
  // Coverage implies the extents only when no newer record can be on its way.
  const bool is_settled = groups_.is_complete(group) && context_.store.list_pending(group).empty();
  const StatusOr<RangeContents> contents =
      co_await context_.store.read(group, expected.inode, expected.range);
  if (!contents.ok() || !is_settled || !groups_.is_member(group) ||
      context_.store.is_deleted(expected.inode)) {
    co_return 0;
  }
  uint32_t checksum = 0;
  uint64_t matching_version_bytes = 0;
  for (const Extent& extent : contents->extents) {
    if (extent.kind != ExtentKind::kData || extent.version > expected.version) co_return 0;
    if (extent.version == expected.version) matching_version_bytes += extent.range.size();
    checksum = compute_crc32c(extent.payload.data.view(), checksum);
  }
  if (matching_version_bytes == expected.range.size()) {
    co_return checksum == expected.payload.checksum ? 0 : expected.range.size();
  }
  const bool may_be_truncated = contents->file_size.newest_tombstone > expected.version;
  co_return may_be_truncated ? 0 : expected.range.size() - matching_version_bytes;
}

}  // namespace ldfs
