#include "server/read/read_service.h"

#include "common/probe.h"
#include "protocol/layout.h"
#include "server/write/write_delay.h"

namespace ldfs {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kMinRetryInterval = 200us;
// Of a larger read, the confirmation is a small part.
constexpr uint64_t kMaxDelayedReadBytes = 128 * kKiB;
// The average memory of a read beyond its payload: coroutines, and the rest of its chunks.
constexpr uint64_t kReadOverheadBytes = 32 * kKiB;
// Of index pages. Each of thousands of ranks may call stat() on a file that they are writing.
constexpr size_t kMaxScanCount = 8;

}  // namespace

ReplyWithData<ReadReply> detach_reply_data(const ReadRequest& request, ReadReply reply) {
  if (!request.accepts_reply_data) return {std::move(reply)};
  uint64_t size = 0;
  for (const ReadFragment& fragment : reply.fragments) {
    if (fragment.offset != request.range.begin + size) return {std::move(reply)};
    size += fragment.payload.data.size();
  }
  std::vector<Payload> data;
  data.reserve(reply.fragments.size());
  for (ReadFragment& fragment : reply.fragments) data.push_back(std::move(fragment.payload));
  reply.fragments.clear();
  reply.data_size = size;
  return {std::move(reply), std::move(data)};
}

ReadService::ReadService(ServerContext& context, GroupTable& groups, EpochConfirmer& confirmer,
                         Repairer& repairer, TransactionParticipant& participant)
    : context_(context),
      groups_(groups),
      confirmer_(confirmer),
      participant_(participant),
      assembler_(context, groups, repairer),
      memory_(context.runtime.clock, context.options.read_memory_bytes) {}

template <typename Result, typename Query>
Task<std::optional<StatusOr<Result>>> ReadService::try_confirmed(
    GroupId group, InodeId inode, Query& query, EpochConfirmer::Options confirm_options,
    std::optional<EpochConfirmer::Confirmation>& confirmation) {
  const uint64_t loss_count = context_.store.get_loss_count(group);
  // The answer to a new one would wake a waiting read, which would then ask again without end.
  if (!confirmation || confirmation->epoch != groups_.get_entry(group).epoch)
    confirmation = confirmer_.start_confirmation(group, confirm_options);
  StatusOr<Result> result = co_await query();
  // A wait for the confirmation could miss the notification after which a repetition succeeds.
  if (get_errno(result.status()) == EAGAIN) co_return std::move(result);
  Task<bool> wait = confirmer_.wait_for_confirmation(std::exchange(confirmation, {}).value());
  const bool is_confirmed = co_await std::move(wait);
  // A deletion or a loss of metadata during the query would look like a hole.
  if (!is_confirmed || context_.store.is_deleted(inode) ||
      loss_count != context_.store.get_loss_count(group)) {
    co_return std::nullopt;
  }
  co_return std::move(result);
}

template <typename Result, typename Query>
Task<StatusOr<Result>> ReadService::run_confirmed(Session& session, GroupId group, InodeId inode,
                                                  Duration timeout, Query query,
                                                  EpochConfirmer::Options confirm_options) {
  const TimePoint start_time = context_.now();
  const TimePoint deadline = start_time + clamp_duration(timeout);
  std::string cause;
  std::optional<EpochConfirmer::Confirmation> confirmation;
  do {
    const StatusOr<bool> can_read = groups_.can_read(group, inode);
    if (!can_read.ok()) co_return can_read.status();
    const Epoch epoch = groups_.get_entry(group).epoch;
    if (*can_read) {
      std::optional<StatusOr<Result>> result =
          co_await try_confirmed<Result>(group, inode, query, confirm_options, confirmation);
      if (context_.store.is_deleted(inode)) continue;
      // Refusal::kBusy, or the error of a failed disk, whose groups are about to move.
      if (result && get_errno(result->status()) != EAGAIN) co_return *std::move(result);
      if (result) {
        cause = ": " + get_message(result->status());
        groups_.request_records(group);  // The read may wait for the end of a transaction.
      }
    }
    if (groups_.get_entry(group).epoch == epoch) {
      // Nothing announces the commit of a record that a read of a hole waits for.
      const Duration poll_interval = kMinRetryInterval + ((context_.now() - start_time) / 4);
      co_await groups_.get_state(group).changed.wait_for(
          confirmation ? std::min(poll_interval, kRetryInterval) : kRetryInterval);
    }
  } while (context_.now() < deadline && !session.connection->is_closed());
  co_return make_error(ETIMEDOUT, "group {} did not become readable{}", group, cause);
}

Task<StatusOr<ReadReply>> ReadService::read(Session& session, ReadRequest request) {
  LDFS_CO_RETURN_IF_ERROR(
      check_access(context_.options.cluster_key, session, request.capability, Access::kRead));
  const FileLayout& layout = request.capability.layout;
  const FileRange target{layout.inode, request.range, request.range_table};
  LDFS_CO_RETURN_IF_ERROR(check_piece_ranges(layout, target.get_ranges()));
  const GroupId group = locate_group(layout, request.range.begin);
  const TimePoint start_time = context_.now();
  // Nothing reads the neighbours of a list's record soon, and the list keeps the disk busy itself.
  const ReadOptions options{
      .allows_read_ahead = !request.is_bulk || request.range.size() == layout.stripe_size,
      .allows_unverified_data = request.accepts_unverified_data &&
                                session.connection->get_peer_identity().role != Role::kUser};
  const auto query = [&] {
    return read_store(session, group, layout, target, options, request.fills_holes);
  };
  EpochConfirmer::Options confirm_options{get_max_write_delay(
      request.is_bulk && target.get_ranges().count_bytes() < kMaxDelayedReadBytes,
      request.elapsed)};
  if (request.max_start_time && request.max_start_time->clock_id == context_.get_clock_id())
    confirm_options.max_start_time = TimePoint(request.max_start_time->time);
  Task<StatusOr<ReservedReply>> task =
      !request.fills_holes && groups_.can_read_as_backup(group, layout.inode)
          ? read_on_backup(session, group, layout, target, options, confirm_options)
          : run_confirmed<ReservedReply>(session, group, layout.inode, request.timeout, query,
                                         confirm_options);
  StatusOr<ReservedReply> result = co_await task;
  if (!result.ok()) co_return result.status();
  uint64_t byte_count = 0;
  for (const ReadFragment& fragment : result->reply.fragments)
    byte_count += fragment.payload.data.size();
  result->reservation->set_reply_size(byte_count);
  result->reply.arrival_time = context_.get_server_time(start_time);
  result->reply.map_revision = groups_.get_map().get_revision();
  context_.count_request(session, request.capability, Access::kRead, byte_count,
                         {start_time, context_.now()});
  co_return std::move(result->reply);
}

Task<StatusOr<ReadService::ReservedReply>> ReadService::read_on_backup(
    Session& session, GroupId group, const FileLayout& layout, const FileRange& target,
    ReadOptions options, EpochConfirmer::Options confirm_options) {
  // The primary may have acknowledged a record that is pending here, and it may change the size.
  const bool has_pending_record = std::ranges::any_of(
      context_.store.list_pending(group),
      [&](const Record* record) { return get_file_inode(record->extent.inode) == target.inode; });
  if (!has_pending_record) {
    // A backup gets only some of a stripe's reads.
    options.allows_read_ahead = false;
    const auto query = [&] {
      return read_store(session, group, layout, target, options, /*fills_holes=*/false);
    };
    std::optional<EpochConfirmer::Confirmation> confirmation;
    auto result = co_await try_confirmed<ReservedReply>(group, target.inode, query, confirm_options,
                                                        confirmation);
    if (result && result->ok()) {
      hit_probe<"server.read_on_backup">();
      co_return *std::move(result);
    }
  }
  hit_probe<"server.read_on_backup_refused">();
  co_return make_refusal(Refusal::kNotPrimary, "only the primary of group {} can serve this read",
                         group);
}

Task<StatusOr<ReadService::ReservedReply>> ReadService::read_store(Session& session, GroupId group,
                                                                   const FileLayout& layout,
                                                                   const FileRange& target,
                                                                   ReadOptions options,
                                                                   bool fills_holes) {
  const RangeList ranges = target.get_ranges();
  auto reservation =
      co_await memory_.reserve_bytes(session, ranges.count_bytes() + kReadOverheadBytes);
  if (!reservation) co_return make_error(ECONNRESET, "the connection is closed");
  StatusOr<FileState> state;
  if (const auto loaded_state = find_file_state(context_.store, group, layout)) {
    state = *loaded_state;
  } else {
    state = co_await load_file_state(context_.store, group, layout);
  }
  LDFS_CO_RETURN_IF_ERROR(state.status());
  LDFS_CO_RETURN_IF_ERROR(check_not_prepared(group, layout, *state));
  LDFS_CO_RETURN_IF_ERROR(check_undecided_records(group, target));
  if (fills_holes && target.range.end > state->size.size)
    LDFS_CO_RETURN_IF_ERROR(fence_appends(group, target, state->size.size));
  options.shadow_version = state->shadow_version;
  StatusOr<ReadReply> reply = co_await assembler_.read_ranges(group, target.inode, ranges, options);
  if (!reply.ok()) co_return reply.status();
  reply->file_size = get_visible_size(layout, group, reply->file_size);
  reply->shadow = state->shadow;

  // A transaction that has started meanwhile may have staged an append, but only past this size.
  const uint64_t size = reply->file_size.newest_tombstone == state->size.newest_tombstone
                            ? state->size.size
                            : reply->file_size.truncated_size;
  if (reply->file_size.size > size) {
    const std::optional<FileState> later_state = find_file_state(context_.store, group, layout);
    if (!later_state || later_state->is_prepared ||
        later_state->transaction != state->transaction) {
      hit_probe<"server.read_overlapped_transaction">();
      if (target.range.end > size)
        co_return make_refusal(Refusal::kBusy, "a transaction has started during the read");
      reply->file_size.size = size;
    }
  }
  co_return ReservedReply{*std::move(reply), std::move(reservation)};
}

Task<StatusOr<GetSizeReply>> ReadService::get_size(Session& session, GetSizeRequest request) {
  LDFS_CO_RETURN_IF_ERROR(
      check_access(context_.options.cluster_key, session, request.capability, Access::kSize));
  const FileLayout& layout = request.capability.layout;
  if (request.groups.size() > layout.group_count) {
    co_return make_error(EINVAL, "the request names {} groups, but the file has {}",
                         request.groups.size(), layout.group_count);
  }
  context_.write_reporter.add_update_time(request.capability);
  GetSizeReply reply;
  reply.sizes.reserve(request.groups.size());
  if (request.is_unconfirmed) {
    for (const GroupId group : request.groups)
      reply.sizes.push_back(get_unconfirmed_size(group, layout, request.counts_bytes));
    co_return reply;
  }
  std::vector<Task<StatusOr<GroupSize>>> queries;
  queries.reserve(request.groups.size());
  for (const GroupId group : request.groups) {
    queries.push_back(run_confirmed<GroupSize>(
        session, group, layout.inode, request.timeout,
        [&, group] { return get_stored_size(group, layout, request.counts_bytes); }));
  }
  for (const auto& size : co_await wait_for_all(context_.runtime.clock, std::move(queries))) {
    if (!size.ok()) co_return size.status();
    reply.sizes.push_back(*size);
  }
  co_return reply;
}

Task<StatusOr<GroupSize>> ReadService::get_stored_size(GroupId group, FileLayout layout,
                                                       bool counts_bytes) {
  const StatusOr<FileState> state = co_await load_file_state(context_.store, group, layout);
  LDFS_CO_RETURN_IF_ERROR(state.status());
  StatusOr<GroupSize> size = make_group_size(group, layout, *state);
  if (!size.ok() || !counts_bytes) co_return size;
  const auto bytes = co_await context_.store.count_file_bytes(group, layout.inode, kMaxScanCount);
  LDFS_CO_RETURN_IF_ERROR(bytes.status());
  size->allocated_bytes = *bytes;
  co_return size;
}

Task<StatusOr<MapDataReply>> ReadService::map_data(Session& session, MapDataRequest request) {
  const Capability& capability = request.capability;
  LDFS_CO_RETURN_IF_ERROR(check_access(context_.options.cluster_key, session, capability,
                                       capability.can_write ? Access::kWrite : Access::kRead));
  if (request.groups.size() > capability.layout.group_count) {
    co_return make_error(EINVAL, "the request names {} groups, but the file has {}",
                         request.groups.size(), capability.layout.group_count);
  }
  std::vector<Task<StatusOr<DataMap>>> queries;
  queries.reserve(request.groups.size());
  for (const GroupId group : request.groups) {
    queries.push_back(run_confirmed<DataMap>(
        session, group, capability.layout.inode, request.timeout,
        [this, group, &request] { return map_stored_data(group, request); }));
  }
  MapDataReply reply;
  for (auto& map : co_await wait_for_all(context_.runtime.clock, std::move(queries))) {
    LDFS_CO_RETURN_IF_ERROR(map.status());
    reply.maps.push_back(*std::move(map));
  }
  co_return reply;
}

Task<StatusOr<DataMap>> ReadService::map_stored_data(GroupId group, const MapDataRequest& request) {
  const FileLayout& layout = request.capability.layout;
  StatusOr<FileState> state = co_await load_file_state(context_.store, group, layout);
  LDFS_CO_RETURN_IF_ERROR(state.status());
  LDFS_CO_RETURN_IF_ERROR(check_not_prepared(group, layout, *state));
  LDFS_CO_RETURN_IF_ERROR(check_undecided_records(group, {layout.inode, request.range}));
  if (request.range.end > state->size.size)
    LDFS_CO_RETURN_IF_ERROR(fence_appends(group, {layout.inode, request.range}, state->size.size));
  co_return co_await context_.store.map_data(group, layout.inode, request.range,
                                             request.max_range_count);
}

GroupSize ReadService::get_unconfirmed_size(GroupId group, const FileLayout& layout,
                                            bool counts_bytes) {
  const GroupEntry& entry = groups_.get_entry(group);
  if (!groups_.is_active(group, entry.epoch)) return {};
  if (!groups_.is_primary(group)) return {.epoch = entry.epoch};
  if (!groups_.can_read(group, layout.inode).value_or(false)) return {};
  const std::optional<FileState> state = find_file_state(context_.store, group, layout);
  if (!state) return {};
  StatusOr<GroupSize> size = make_group_size(group, layout, *state);
  if (!size.ok()) return {};
  if (counts_bytes) {
    const auto bytes = context_.store.find_file_bytes(group, layout.inode, kMaxScanCount);
    if (!bytes) return {};
    size->allocated_bytes = *bytes;
  }
  size->epoch = entry.epoch;
  std::vector<ServerId>& backups = size->backups.emplace();
  for (const Member& member : std::span(entry.members).subspan(1)) backups.push_back(member.server);
  return *std::move(size);
}

StatusOr<GroupSize> ReadService::make_group_size(GroupId group, const FileLayout& layout,
                                                 FileState state) {
  LDFS_RETURN_IF_ERROR(check_not_prepared(group, layout, state));
  // This range overlaps each write that would extend the file.
  const ByteRange end_of_file{std::min(state.size.size, kMaxFileSize - 1), kMaxFileSize};
  LDFS_RETURN_IF_ERROR(check_undecided_records(group, {layout.inode, end_of_file}));
  const Epoch epoch = groups_.get_entry(group).write_epoch;
  const ByteRange appended_range =
      groups_.get_state(group).append_runs.find_run(layout.inode, {epoch, state.generation});
  return GroupSize{
      .file_size = state.size,
      .generation = state.generation,
      .stripe_bound = state.stripe_bound,
      .ends_with_append =
          appended_range.begin < state.size.size && state.size.size <= appended_range.end,
      .fence = {epoch, context_.store.get_commit_index(group, epoch)},
  };
}

Status ReadService::check_not_prepared(GroupId group, const FileLayout& layout, FileState& state) {
  if (!state.is_prepared || participant_.try_apply_unwritten_outcome(group, layout.inode, state))
    return OkStatus();
  hit_probe<"server.read_waits_for_transaction">();
  if (groups_.is_primary(group)) LDFS_RETURN_IF_ERROR(participant_.request_outcome(group, layout));
  return make_refusal(Refusal::kBusy, "transaction {} of the file has not ended",
                      state.transaction);
}

// A record that a delayed append put into the hole would precede the write that has made the hole.
Status ReadService::fence_appends(GroupId group, const FileRange& target, uint64_t size) {
  const Epoch epoch = groups_.get_entry(group).write_epoch;
  groups_.get_state(group).append_runs.record_hole_read(
      target.inode, {epoch, context_.store.get_commit_index(group, epoch)});
  for (const Record* record : context_.store.list_pending(group)) {
    const Extent& extent = record->extent;
    if (extent.kind != ExtentKind::kTombstone && extent.range.begin >= size &&
        target.overlaps({extent.inode, extent.range, extent.range_table})) {
      hit_probe<"server.hole_read_waits_for_record">();
      return make_refusal(Refusal::kBusy, "the write at offset {} has not committed",
                          extent.range.begin);
    }
  }
  return OkStatus();
}

// In a read-only epoch the previous epoch has no end index yet. Its primary knows that the pending
// records were never acknowledged; any other member can neither return nor ignore them.
Status ReadService::check_undecided_records(GroupId group, const FileRange& target) const {
  const std::vector<Member>& write_members = groups_.get_entry(group).write_members;
  if (write_members.empty() || write_members.front() == context_.self) return OkStatus();
  for (const Record* record : context_.store.list_pending(group)) {
    const Extent& extent = record->extent;
    if (is_register_inode(extent.inode)
            ? get_file_inode(extent.inode) == target.inode
            : target.overlaps({extent.inode, extent.range, extent.range_table})) {
      hit_probe<"server.read_of_undecided_record">();
      return make_refusal(Refusal::kBusy, "{} is undecided until the group is writable",
                          extent.kind == ExtentKind::kTombstone
                              ? "a change of the size"
                              : fmt::format("the write at offset {}", extent.range.begin));
    }
  }
  return OkStatus();
}

}  // namespace ldfs
