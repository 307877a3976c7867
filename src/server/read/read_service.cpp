#include "server/read/read_service.h"

#include "common/probe.h"
#include "protocol/layout.h"

namespace ldfs {
namespace {

constexpr Duration kRetryInterval = 100ms;
// The average memory of a read beyond its payload: coroutines, and the rest of its chunks.
constexpr uint64_t kReadOverheadBytes = 32 * kKiB;

}  // namespace

ReadService::ReadService(ServerContext& context, GroupTable& groups, EpochConfirmer& confirmer,
                         Repairer& repairer, TransactionParticipant& participant)
    : context_(context),
      groups_(groups),
      confirmer_(confirmer),
      participant_(participant),
      assembler_(context, groups, repairer),
      memory_(context.runtime.clock, context.options.read_memory_bytes) {}

template <typename Result, typename Query>
Task<std::optional<StatusOr<Result>>> ReadService::try_confirmed(GroupId group, InodeId inode,
                                                                 Query& query) {
  const uint64_t loss_count = context_.store.get_loss_count(group);
  EpochConfirmer::Confirmation confirmation = confirmer_.start_confirmation(group);
  StatusOr<Result> result = co_await query();
  // A wait for the confirmation could miss the notification after which a repetition succeeds.
  if (get_errno(result.status()) == EAGAIN) co_return std::move(result);
  const bool is_confirmed = co_await confirmer_.wait_for_confirmation(std::move(confirmation));
  // A deletion or a loss of metadata during the query would look like a hole.
  if (!is_confirmed || context_.store.is_deleted(inode) ||
      loss_count != context_.store.get_loss_count(group)) {
    co_return std::nullopt;
  }
  co_return std::move(result);
}

template <typename Result, typename Query>
Task<StatusOr<Result>> ReadService::run_confirmed(Session& session, GroupId group, InodeId inode,
                                                  Duration timeout, Query query) {
  const TimePoint deadline = context_.now() + clamp_duration(timeout);
  std::string cause;
  do {
    const StatusOr<bool> can_serve = groups_.can_serve(group, inode);
    if (!can_serve.ok()) co_return can_serve.status();
    const Epoch epoch = groups_.get_entry(group).epoch;
    if (*can_serve) {
      std::optional<StatusOr<Result>> result = co_await try_confirmed<Result>(group, inode, query);
      if (context_.store.is_deleted(inode)) continue;
      // Refusal::kBusy, or the error of a failed disk, whose groups are about to move.
      if (result && get_errno(result->status()) != EAGAIN) co_return *std::move(result);
      if (result) cause = ": " + get_message(result->status());
    }
    if (groups_.get_entry(group).epoch == epoch) {
      co_await groups_.get_state(group).changed.wait_for(kRetryInterval);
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
  const bool allows_read_ahead = !request.is_bulk || request.range.size() == layout.stripe_size;
  const auto query = [&] { return read_store(session, group, layout, target, allows_read_ahead); };
  Task<StatusOr<ReservedReply>> task =
      groups_.can_read_as_backup(group, layout.inode)
          ? read_on_backup(session, group, layout, target)
          : run_confirmed<ReservedReply>(session, group, layout.inode, request.timeout, query);
  StatusOr<ReservedReply> result = co_await task;
  if (!result.ok()) co_return result.status();
  uint64_t byte_count = 0;
  for (const ReadFragment& fragment : result->reply.fragments)
    byte_count += fragment.payload.data.size();
  result->reservation->set_reply_size(byte_count);
  result->reply.map_revision = groups_.get_map().get_revision();
  context_.count_request(session, request.capability, Access::kRead, byte_count,
                         {start_time, context_.now()});
  co_return std::move(result->reply);
}

Task<StatusOr<ReadService::ReservedReply>> ReadService::read_on_backup(Session& session,
                                                                       GroupId group,
                                                                       const FileLayout& layout,
                                                                       const FileRange& target) {
  // The primary may have acknowledged a record that is pending here, and it may change the size.
  const bool has_pending_record = std::ranges::any_of(
      context_.store.list_pending(group),
      [&](const Record* record) { return get_file_inode(record->extent.inode) == target.inode; });
  if (!has_pending_record) {
    // A backup gets only some of a stripe's reads.
    const auto query = [&] {
      return read_store(session, group, layout, target, /*allows_read_ahead=*/false);
    };
    auto result = co_await try_confirmed<ReservedReply>(group, target.inode, query);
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
                                                                   bool allows_read_ahead) {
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
  StatusOr<ReadReply> reply =
      co_await assembler_.read_ranges(group, target.inode, ranges, allows_read_ahead);
  if (!reply.ok()) co_return reply.status();
  reply->file_size = get_visible_size(layout, group, reply->file_size);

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
  std::vector<Task<StatusOr<GroupSize>>> queries;
  queries.reserve(request.groups.size());
  for (const GroupId group : request.groups) {
    queries.push_back(run_confirmed<GroupSize>(
        session, group, layout.inode, request.timeout,
        [this, group, &layout] { return get_stored_size(group, layout); }));
  }
  GetSizeReply reply;
  for (const auto& size : co_await wait_for_all(context_.runtime.clock, std::move(queries))) {
    if (!size.ok()) co_return size.status();
    reply.sizes.push_back(*size);
  }
  co_return reply;
}

Task<StatusOr<GroupSize>> ReadService::get_stored_size(GroupId group, FileLayout layout) {
  StatusOr<FileState> state = co_await load_file_state(context_.store, group, layout);
  LDFS_CO_RETURN_IF_ERROR(state.status());
  LDFS_CO_RETURN_IF_ERROR(check_not_prepared(group, layout, *state));
  // This range overlaps each write that would extend the file.
  const ByteRange end_of_file{std::min(state->size.size, kMaxFileSize - 1), kMaxFileSize};
  LDFS_CO_RETURN_IF_ERROR(check_undecided_records(group, {layout.inode, end_of_file}));
  const Epoch epoch = groups_.get_entry(group).write_epoch;
  const ByteRange appended_range =
      groups_.get_state(group).append_runs.find_run(layout.inode, {epoch, state->generation});
  co_return GroupSize{
      .file_size = state->size,
      .generation = state->generation,
      .stripe_bound = state->stripe_bound,
      .ends_with_append =
          appended_range.begin < state->size.size && state->size.size <= appended_range.end,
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
