#include "server/cells/cell_service.h"

#include <absl/algorithm/container.h>

namespace ldfs {
namespace {

// The average memory of a read beyond its payload.
constexpr uint64_t kReadOverheadBytes = 32 * kKiB;

}  // namespace

Status CellService::check_read(Session& session, const ReadCellsRequest& request) const {
  if (request.file_capability) {
    LDFS_RETURN_IF_ERROR(check_access(context_.options.cluster_key, session,
                                      *request.file_capability, Access::kRead));
  }
  if (request.file_capability ? request.file_capability->layout != request.shadow.layout
                              : session.connection->get_peer_identity().role != Role::kServer) {
    return make_error(EACCES, "the request has no capability for inode {}",
                      request.shadow.layout.inode);
  }
  LDFS_RETURN_IF_ERROR(check_shadow(request.shadow));
  const RangeList ranges(request.range, request.range_table);
  if (!is_cell_group(request.group) || request.range.empty() || request.range.end > kMaxFileSize ||
      !ranges.has_valid_table() || ranges.count_bytes() > kMaxStripeSize) {
    return make_error(EINVAL, "group {} or range [{}, {}) is invalid for a read of cells",
                      request.group, request.range.begin, request.range.end);
  }
  return cells_.check_not_deleted(request.shadow);
}

Status CellService::check_owner(GroupId group) const {
  if (cells_.is_owner(group)) return OkStatus();
  return make_refusal(Refusal::kNotPrimary, "not the owner of the position");
}

Status CellService::check_position(GroupId group, const Shadow& shadow, GroupId file_group) const {
  LDFS_RETURN_IF_ERROR(check_owner(group));
  if (absl::c_linear_search(cells_.list_file_groups(group, shadow), file_group)) return OkStatus();
  return make_error(EINVAL, "cell group {} has no stripe of group {}", group, file_group);
}

Task<StatusOr<ReplyWithData<ReadCellsReply>>> CellService::read_cells(Session& session,
                                                                      ReadCellsRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_read(session, request));
  // The store would create an entry for each group that a client names.
  if (context_.store.get_live_bytes(request.group) == 0)
    LDFS_CO_RETURN_IF_ERROR(check_owner(request.group));
  const TimePoint start_time = context_.now();
  const RangeList ranges(request.range, request.range_table);
  const auto reservation =
      co_await read_memory_.reserve_bytes(session, ranges.count_bytes() + kReadOverheadBytes);
  if (!reservation) co_return make_error(ECONNRESET, "the connection is closed");
  StatusOr<std::vector<Payload>> parts = co_await cells_.read_ranges(
      request.group, request.shadow, ranges,
      {.allows_read_ahead = request.file_capability.has_value(),
       .allows_unverified_data = request.accepts_unverified_data &&
                                 session.connection->get_peer_identity().role != Role::kUser});
  if (get_errno(parts.status()) == ENODATA) LDFS_CO_RETURN_IF_ERROR(check_owner(request.group));
  LDFS_CO_RETURN_IF_ERROR(parts.status());
  reservation->set_reply_size(ranges.count_bytes());
  if (request.file_capability) {
    context_.count_request(session, *request.file_capability, Access::kRead, ranges.count_bytes(),
                           {start_time, context_.now()});
  }
  ReplyWithData<ReadCellsReply> reply;
  (request.accepts_reply_data ? reply.data : reply.reply.parts) = *std::move(parts);
  co_return reply;
}

Task<StatusOr<EmptyReply>> CellService::handle(StoreCellRequest request) {
  const Shadow& shadow = request.shadow;
  LDFS_CO_RETURN_IF_ERROR(check_shadow(shadow));
  if (request.stripe_index >= shadow.count_stripes())
    co_return make_error(EINVAL, "the shadow has no stripe {}", request.stripe_index);
  LDFS_CO_RETURN_IF_ERROR(check_position(
      request.group, shadow,
      locate_group(shadow.layout, shadow.get_stripe_range(request.stripe_index).begin)));
  // As a new copy of a group, an encoding leaves room for the next writes.
  LDFS_CO_RETURN_IF_ERROR(
      co_await cells_.install_cell(request.group, shadow, request.stripe_index, request.cell,
                                   context_.store.get_space().capacity_bytes / 16));
  const auto parts = co_await cells_.read_ranges(request.group, shadow,
                                                 shadow.get_cell_range(request.stripe_index),
                                                 {.allows_read_ahead = false});
  LDFS_CO_RETURN_IF_ERROR(parts.status());
  uint32_t checksum = 0;
  for (const Payload& part : *parts)
    checksum = combine_crc32c(checksum, part.checksum, part.data.size());
  if (checksum == request.cell.checksum) co_return EmptyReply{};
  co_return make_error(EBADMSG, "the stored cell of stripe {} has other contents",
                       request.stripe_index);
}

Task<StatusOr<EmptyReply>> CellService::handle(CommitCellsRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_shadow(request.shadow));
  LDFS_CO_RETURN_IF_ERROR(check_position(request.group, request.shadow, request.file_group));
  const uint64_t loss_count = context_.store.get_loss_count(request.group);
  const auto missing_indexes =
      co_await cells_.list_missing_stripes(request.group, request.shadow, request.file_group);
  LDFS_CO_RETURN_IF_ERROR(missing_indexes.status());
  if (!missing_indexes->empty())
    co_return make_error(ENODATA, "the cell of stripe {} is missing", missing_indexes->front());
  LDFS_CO_RETURN_IF_ERROR(co_await context_.store.try_sync());
  LDFS_CO_RETURN_IF_ERROR(check_owner(request.group));
  if (context_.store.get_loss_count(request.group) == loss_count) co_return EmptyReply{};
  co_return make_error(ENODATA, "the position has lost a part of its index");
}

}  // namespace ldfs
