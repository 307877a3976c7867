#include "client/data/appender.h"

#include "client/data/caller_check.h"
#include "client/routing/routed_request.h"
#include "common/probe.h"

namespace ldfs {
namespace {

bool has_condition_failed(const Status& status) {
  return find_refusal(status) == Refusal::kConditionFailed;
}

// The groups answer at different times, so a query can miss a write past its result in one group,
// and find a later write or follow a read of the hole in the last stripe's group. Neither has
// happened if that group was asked first, or if it still extends a run of appends.
bool is_current_in_last_group(const FileLayout& layout, const SizeSnapshot& snapshot) {
  const GroupId group = locate_group(layout, snapshot.size);
  const GroupSize& last = snapshot.groups.at(group);
  return !snapshot.is_from_transaction && last.file_size.size == snapshot.size &&
         ((group == locate_home_group(layout) && snapshot.is_home_first) || last.ends_with_append);
}

}  // namespace

Task<StatusOr<uint64_t>> Appender::append(const Capability& capability, std::string_view data,
                                          IoOptions options) {
  Call call{.capability = capability, .options = options, .remaining_data = data};
  StatusOr<uint64_t> end_offset = 0;
  while (end_offset.ok() && !call.remaining_data.empty()) {
    end_offset = co_await append_record(call);
    // Another call has extended the file meanwhile. EFBIG would promise that nothing was written.
    if (call.remaining_data.size() < data.size() && get_errno(end_offset.status()) == EFBIG)
      co_return make_status(EIO, get_message(end_offset.status()));
    call.remaining_data.remove_prefix(call.get_record().size());
  }
  co_return end_offset;
}

Task<StatusOr<WriteAtEndResult>> Appender::write_at_end(const Capability& capability,
                                                        std::string_view data, uint64_t offset,
                                                        IoOptions options) {
  Call call{.capability = capability,
            .options = options,
            .remaining_data = data,
            .required_offset = offset};
  while (!call.remaining_data.empty()) {
    const StatusOr<uint64_t> end_offset = co_await append_record(call);
    if (has_condition_failed(end_offset.status())) break;
    LDFS_CO_RETURN_IF_ERROR(end_offset.status());
    call.required_offset = call.file_size = *end_offset;
    call.remaining_data.remove_prefix(call.get_record().size());
  }
  co_return WriteAtEndResult{data.size() - call.remaining_data.size(), call.file_size};
}

Task<StatusOr<uint64_t>> Appender::append_record(Call& call) {
  const FileLayout& layout = call.capability.layout;
  call.deadline = router_.get_clock().now() + call.options.timeout;
  for (std::shared_ptr<const SizeSnapshot> previous;;) {
    const SizeQuerier::Result result = co_await sizes_.query_size(call.capability, call.deadline);
    LDFS_CO_RETURN_IF_ERROR(result.status());
    const SizeSnapshot& snapshot = **result;
    const uint64_t size = call.file_size = snapshot.size;
    if (call.required_offset.value_or(size) != size)
      co_return make_refusal(Refusal::kConditionFailed, "the file has {} bytes", size);
    if (size + get_stripe(layout, call.remaining_data.size() - 1).begin > kMaxAppendOffset)
      co_return make_error(EFBIG, "the file has {} bytes", size);

    // A group above the snapshot's bound could have missed a transaction since.
    const uint64_t end = size + call.get_record().size();
    if (compute_stripe_bound(layout, end) > snapshot.stripe_bound) {
      LDFS_CO_RETURN_IF_ERROR(co_await bounds_.raise_bound(call.capability, end, call.deadline));
      continue;
    }
    const bool fits_in_stripe = end <= get_stripe(layout, size).end;
    const bool is_current = fits_in_stripe && is_current_in_last_group(layout, snapshot);
    if (fits_in_stripe && !is_current && !previous) {
      previous = *result;
      continue;
    }
    // Between two equal results, no group had a higher size.
    if (is_current ||
        (fits_in_stripe && previous->size == size && previous->generation == snapshot.generation)) {
      const StatusOr<uint64_t> end_offset =
          co_await append_to_last_stripe(call, is_current ? snapshot : *previous);
      if (!has_condition_failed(end_offset.status())) co_return end_offset;
    }
    const StatusOr<uint64_t> end_offset = co_await append_in_transaction(call);
    if (!has_condition_failed(end_offset.status())) co_return end_offset;
    hit_probe<"client.append_repeated">();
  }
}

Task<StatusOr<uint64_t>> Appender::append_to_last_stripe(Call& call, const SizeSnapshot& snapshot) {
  const FileLayout& layout = call.capability.layout;
  const std::string_view record = call.get_record();
  const GroupId group = locate_group(layout, snapshot.size);
  const uint64_t max_offset =
      call.required_offset.value_or(get_stripe(layout, snapshot.size).end - record.size());
  AppendRecordRequestView request{
      .capability = call.capability,
      .offset = snapshot.size,
      .condition = {snapshot.generation, max_offset},
      .request_number = numbers_.reserve_numbers(max_offset - snapshot.size + 1),
      .fence = snapshot.groups.at(group).fence,
      .payload = make_payload_view(BufferView::borrow(record))};
  const absl::Cleanup finish_call = [&] { numbers_.release_numbers(request.request_number); };
  for (RoutedRequest route(router_, {&group, 1}, call.deadline);;) {
    LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    LDFS_CO_RETURN_IF_ERROR(co_await confirm_caller(call.options, call.deadline));
    request.low_water_mark = numbers_.get_low_water_mark();
    const StatusOr<AppendRecordReply> reply = co_await route.send_attempt(request);
    if (reply.ok()) co_return reply->offset + record.size();
    request.has_unanswered_attempt |=
        !route.is_answered() || find_refusal(reply.status()) == Refusal::kInterrupted;
    LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(reply.status()));
  }
}

Task<StatusOr<uint64_t>> Appender::append_in_transaction(Call& call) {
  return resizer_.resize_file(
      {call.capability, ResizeKind::kAppend, call.get_record().size(), call.required_offset},
      call.options, call.deadline,
      [this, &call](ResizeProposal proposal) { return stage_record(call, proposal); });
}

Task<Status> Appender::stage_record(const Call& call, ResizeProposal proposal) {
  std::vector<Task<Status>> pieces;
  for (std::string_view bytes = call.get_record(); !bytes.empty();) {
    const ByteRange piece =
        get_first_piece(call.capability.layout, {proposal.size - bytes.size(), proposal.size});
    pieces.push_back(
        stage_piece(call, proposal.transaction, piece.begin, bytes.substr(0, piece.size())));
    bytes.remove_prefix(piece.size());
  }
  Status result;
  for (const Status& status : co_await wait_for_all(router_.get_clock(), std::move(pieces))) {
    if (result.ok() || (has_condition_failed(result) && !status.ok())) result = status;
  }
  co_return result;
}

Task<Status> Appender::stage_piece(const Call& call, TransactionNumber transaction, uint64_t offset,
                                   std::string_view bytes) {
  const StageAppendRequestView request{.capability = call.capability,
                                       .offset = offset,
                                       .transaction = transaction,
                                       .payload = make_payload_view(BufferView::borrow(bytes))};
  const GroupId group = locate_group(call.capability.layout, offset);
  co_return (co_await call_primary(router_, group, request, call.deadline)).status();
}

}  // namespace ldfs
