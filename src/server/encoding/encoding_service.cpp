#include "server/encoding/encoding_service.h"

#include "common/probe.h"
#include "parity/shadow_writer.h"
#include "server/encoding/encoded_extents.h"

namespace ldfs {
namespace {

// Of the stripes that a shard encodes at once.
constexpr uint64_t kMaxStripeBytes = kMaxStripeSize;
constexpr Duration kFreeInterval = 100ms;

Status make_changed_error(const GroupTarget& target) {
  hit_probe<"server.encoding_overtaken">();
  return make_refusal(Refusal::kConditionFailed, "inode {} has changed in group {}",
                      target.layout.inode, target.group);
}

}  // namespace

EncodingService::EncodingService(ServerContext& context, GroupTable& groups,
                                 TransactionParticipant& participant, EpochConfirmer& confirmer,
                                 Repairer& repairer, CellNetwork& cell_network)
    : context_(context),
      groups_(groups),
      participant_(participant),
      confirmer_(confirmer),
      cell_network_(cell_network),
      assembler_(context, groups, repairer),
      stripe_bytes_(context.runtime.clock, kMaxStripeBytes) {
  task_.spawn(free_copies());
}

// It needs no confirmation of the epoch: if a later primary has changed the file, the other
// requests find a record above the fence.
Task<StatusOr<GetEncodingFenceReply>> EncodingService::handle(GetEncodingFenceRequest request) {
  const auto& [group, layout, may_forward, timeout] = request.target;
  const StatusOr<WritableFile> file = co_await participant_.wait_for_file(
      group, layout, compute_deadline(request.target), Purpose::kRead);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  if (file->state.is_prepared) {
    LDFS_CO_RETURN_IF_ERROR(participant_.request_outcome(group, layout));
    co_return make_refusal(Refusal::kBusy, "transaction {} of inode {} has not ended",
                           file->state.transaction, layout.inode);
  }
  const Epoch epoch = file->orderer.get_fence().epoch;
  const Version fence{epoch, context_.store.get_commit_index(group, epoch)};
  // After the fence, so that the count is exact for an encoding that succeeds.
  const StatusOr<uint64_t> data_bytes =
      co_await context_.store.count_file_bytes(group, layout.inode, SIZE_MAX);
  if (!data_bytes.ok())
    co_return make_refusal_status(Refusal::kBusy, get_message(data_bytes.status()));
  co_return GetEncodingFenceReply{fence, file->state.size.size, *data_bytes,
                                  file->state.shadow.generation};
}

// The file was in no transaction at the fence, so a prepare precedes each later tombstone.
Task<StatusOr<EncodingService::WritableFile>> EncodingService::wait_for_unchanged_file(
    GroupTarget target, Version fence, TimePoint deadline, Purpose purpose) {
  const InodeId inode = target.layout.inode;
  const RangeList whole_file(0, kMaxFileSize);
  while (true) {
    StatusOr<WritableFile> file =
        co_await participant_.wait_for_file(target.group, target.layout, deadline, purpose);
    LDFS_CO_RETURN_IF_ERROR(file.status());
    if (file->orderer.get_fence() < fence)
      co_return make_refusal(Refusal::kNotPrimary, "group {} has a later epoch", target.group);
    const FileState& state = file->state;
    if (std::max({state.prepare_version, state.bound_version, state.shadow_version}) > fence ||
        file->orderer.get_active_log()->find_uncommitted_end(inode) != 0) {
      co_return make_changed_error(target);
    }
    const auto versions =
        context_.store.find_newer_versions(target.group, inode, whole_file, fence);
    if (versions && !versions->empty()) co_return make_changed_error(target);
    if (versions) co_return file;
    const Status status = co_await context_.store.load_index(target.group, inode, whole_file);
    if (!status.ok()) co_return make_refusal_status(Refusal::kBusy, get_message(status));
  }
}

Task<StatusOr<EmptyReply>> EncodingService::handle(EncodeStripesRequest request) {
  const Shadow& shadow = request.shadow;
  LDFS_CO_RETURN_IF_ERROR(check_shadow(shadow));
  const TimePoint deadline = compute_deadline(request.target);
  std::vector<Task<Status>> tasks;
  for (const uint64_t index : request.stripe_indexes) {
    if (shadow.layout != request.target.layout || index >= shadow.count_stripes() ||
        locate_group(shadow.layout, shadow.get_stripe_range(index).begin) != request.target.group) {
      co_return make_error(EINVAL, "stripe {} of the shadow is not in group {}", index,
                           request.target.group);
    }
    tasks.push_back(encode_stripe(request, index, deadline));
  }
  for (const Status& status : co_await wait_for_all(context_.runtime.clock, std::move(tasks)))
    LDFS_CO_RETURN_IF_ERROR(status);
  co_return EmptyReply{};
}

Task<Status> EncodingService::encode_stripe(const EncodeStripesRequest& request,
                                            uint64_t stripe_index, TimePoint deadline) {
  const ByteRange range = request.shadow.get_stripe_range(stripe_index);
  const Semaphore::Permit permit = co_await stripe_bytes_.acquire(range.size());
  if (context_.now() >= deadline)
    co_return make_refusal(Refusal::kBusy, "stripe {} has waited for earlier ones", stripe_index);
  StatusOr<Payload> stripe = co_await read_stripe(request.target, request.fence, range, deadline);
  LDFS_CO_RETURN_IF_ERROR(stripe.status());
  co_return co_await store_stripe(cell_network_, request.shadow, stripe_index, *std::move(stripe));
}

// Each attempt for a stripe must give the same bytes, however late its cells arrive. So the result
// counts only if the present primary has had all versions up to the fence and no later one.
Task<StatusOr<Payload>> EncodingService::read_stripe(GroupTarget target, Version fence,
                                                     ByteRange range, TimePoint deadline) {
  const GroupId group = target.group;
  FileState state;
  {
    const auto file = co_await wait_for_unchanged_file(target, fence, deadline, Purpose::kRead);
    LDFS_CO_RETURN_IF_ERROR(file.status());
    state = file->state;
  }
  const Epoch epoch = groups_.get_entry(group).epoch;
  const uint64_t loss_count = context_.store.get_loss_count(group);
  Buffer bytes = Buffer::allocate(range.size());
  uint64_t position = 0;
  uint32_t checksum = 0;  // Combined from the stored ones, so that it covers the copy too.
  const auto add_zeros = [&](uint64_t end_position) {
    const std::span<char> hole = bytes.span().subspan(position, end_position - position);
    std::ranges::fill(hole, '\0');
    checksum = compute_crc32c({hole.data(), hole.size()}, checksum);
    position = end_position;
  };
  const RangeList ranges(range);
  for (std::optional offset = range.begin; offset;) {
    StatusOr<RangeContents> contents = co_await assembler_.read_contents(
        group, target.layout.inode, ranges, {.start_offset = *offset, .allows_read_ahead = false},
        state.shadow_version);
    if (context_.store.get_loss_count(group) != loss_count) break;
    LDFS_CO_RETURN_IF_ERROR(contents.status());
    LDFS_CO_RETURN_IF_ERROR(
        co_await decode_extents(cell_network_, target.layout, state, contents->extents));
    for (const Extent& extent : contents->extents) {
      add_zeros(extent.range.begin - range.begin);
      position += extent.payload.data.view().copy(bytes.data() + position, extent.range.size());
      checksum = combine_crc32c(checksum, extent.payload.checksum, extent.range.size());
    }
    offset = contents->next_offset;
  }
  add_zeros(range.size());

  const bool is_confirmed =
      co_await confirmer_.wait_for_confirmation(confirmer_.start_confirmation(group, {}));
  LDFS_CO_RETURN_IF_ERROR(
      (co_await wait_for_unchanged_file(target, fence, deadline, Purpose::kRead)).status());
  if (!is_confirmed || groups_.get_entry(group).epoch != epoch ||
      context_.store.get_loss_count(group) != loss_count) {
    hit_probe<"server.stripe_read_unconfirmed">();
    co_return make_refusal(Refusal::kBusy, "epoch {} of group {} was not confirmed", epoch, group);
  }
  co_return Payload{checksum, std::move(bytes)};
}

Task<StatusOr<EmptyReply>> EncodingService::handle(CommitStripesRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_shadow(request.shadow));
  LDFS_CO_RETURN_IF_ERROR(
      co_await commit_cells(cell_network_, request.shadow, request.target.group));
  co_return EmptyReply{};
}

Task<StatusOr<EmptyReply>> EncodingService::handle(ReleaseCopiesRequest request) {
  const GroupTarget& target = request.target;
  const StatusOr<WritableFile> file = co_await wait_for_unchanged_file(
      target, request.fence, compute_deadline(target), Purpose::kBegin);
  if (file.ok() && file->state.shadow.generation < request.shadow.generation) {
    hit_probe<"server.copies_released">();
    LDFS_CO_RETURN_IF_ERROR(co_await append_register(file->orderer, target.layout.inode,
                                                     FileRegister::kShadow,
                                                     encode_shadow_reference(request.shadow)));
    co_return EmptyReply{};
  }
  if (!file.ok() && find_refusal(file.status()) != Refusal::kConditionFailed)
    co_return file.status();
  // The record above the fence may be that of an earlier attempt.
  const auto shadow = find_shadow_reference(context_.store, target.group, target.layout.inode);
  if (!shadow) co_return make_refusal(Refusal::kBusy, "the file's registers are not loaded");
  if (*shadow != request.shadow) co_return make_changed_error(target);
  co_return EmptyReply{};
}

// No part of the reply can revert, so it needs no confirmation of the epoch.
Task<StatusOr<GetShadowUseReply>> EncodingService::handle(GetShadowUseRequest request) {
  const auto& [group, layout, may_forward, timeout] = request.target;
  const StatusOr<WritableFile> file = co_await participant_.wait_for_file(
      group, layout, compute_deadline(request.target),
      request.retired_generation != 0 ? Purpose::kBegin : Purpose::kRead);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  const FileState state = file->state;
  const uint64_t loss_count = context_.store.get_loss_count(group);
  // No register is uncommitted, so this record directly follows `state`, which it leaves as it is.
  if (state.shadow.generation < request.retired_generation) {
    hit_probe<"server.release_cancelled">();
    LDFS_CO_RETURN_IF_ERROR(co_await append_register(
        file->orderer, layout.inode, FileRegister::kStripeBound, state.stripe_bound));
  }
  const StatusOr<bool> is_used =
      co_await context_.store.has_extent_below(group, layout.inode, state.shadow_version);
  if (!is_used.ok() || context_.store.get_loss_count(group) != loss_count)
    co_return make_refusal(Refusal::kBusy, "the index of group {} is unavailable", group);
  co_return GetShadowUseReply{state.shadow.generation, *is_used};
}

// The store forgets the newly encoded files at a restart, and a backfill can bring their payload
// again. So each of the two causes one pass over all files.
Task<> EncodingService::free_copies() {
  while (groups_.get_map().get_code_tables().empty()) co_await groups_.get_map_condition().wait();
  for (std::map<GroupId, uint64_t> backfill_counts;;) {
    co_await sleep_for(context_.runtime.clock, kFreeInterval);
    for (const GroupId group : absl::btree_set<GroupId>(groups_.get_held_groups())) {
      const uint64_t count = groups_.get_state(group).backfill_count;
      const auto [last_count, is_first] = backfill_counts.try_emplace(group, count);
      const bool has_new_copy = std::exchange(last_count->second, count) != count || is_first;
      if (!(co_await context_.store.free_encoded_payloads(group, has_new_copy)).ok())
        backfill_counts.erase(group);
    }
  }
}

}  // namespace ldfs
