#include "client/appender.h"

#include "client/backoff.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// Longer than a truncate takes to reach all groups of a healthy cluster.
constexpr Duration kTruncateDelay = 50ms;
constexpr int kOverhangDelayFactor = 8;
constexpr int kRemainingTimeDivisor = 32;

}  // namespace

Task<StatusOr<uint64_t>> Appender::append(const Capability& capability, std::string_view data,
                                          IoOptions options) {
  const TimePoint deadline = router_.get_clock().now() + options.timeout;
  Call call{capability, std::move(options), deadline};
  const size_t stripe_size = capability.layout.stripe_size;
  StatusOr<uint64_t> end_offset = 0;
  for (size_t position = 0; end_offset.ok() && position < data.size(); position += stripe_size) {
    end_offset = co_await append_record(
        call, make_payload_view(BufferView::borrow(data.substr(position, stripe_size))));
  }
  co_return end_offset;
}

Task<StatusOr<uint64_t>> Appender::append_record(Call& call, PayloadView record) {
  const FileLayout& layout = call.capability.layout;
  Clock& clock = router_.get_clock();
  if (const Duration delay = pacer_.get_delay(layout.inode, clock.now()); delay > 0s) {
    hit_probe<"client.append_paced">();
    co_await wait_randomly(call, std::min(2 * delay, (call.deadline - clock.now()) / 2));
  }
  // One refusal is normal at the end of a stripe.
  std::optional<TimePoint> second_refusal_time;
  const TimePoint start_time = clock.now();
  for (bool is_repeated = false;; is_repeated = true) {
    const auto snapshot = co_await find_end(call);
    LDFS_CO_RETURN_IF_ERROR(snapshot.status());
    const uint64_t size = (*snapshot)->size;
    if (size > kMaxAppendOffset) co_return make_error(EFBIG, "the file has {} bytes", size);
    const GroupId group = locate_group(layout, size);
    const uint64_t stripe_end = get_stripe(layout, size).end;
    const auto offset = co_await send_record(call, **snapshot, record, stripe_end - 1);
    if (offset.ok()) {
      const TimePoint now = clock.now();
      pacer_.record_append(layout.inode, now - second_refusal_time.value_or(now), now);
      // The offset is unknown if a resend found the record replaced. Assume an overhang then.
      const uint64_t end = offset->value_or(stripe_end) + record.data.size();
      last_record_end_ = {layout.inode, end};
      if (end > stripe_end && locate_group(layout, stripe_end) != group) {
        LDFS_CO_RETURN_IF_ERROR(co_await move_overhang(call, stripe_end, *snapshot));
      }
      co_return offset->value_or(size) + record.data.size();
    }
    if (find_refusal(offset.status()) != Refusal::kConditionFailed) co_return offset.status();
    hit_probe<"client.append_repeated">();
    const TimePoint now = clock.now();
    if (is_repeated && !second_refusal_time) second_refusal_time = now;
    // The delays grow with the contention, and shrink again as the deadline approaches.
    co_await wait_randomly(
        call, std::min((now - start_time) / 2, (call.deadline - now) / kRemainingTimeDivisor));
  }
}

Task<StatusOr<WriteAtEndResult>> Appender::write_at_end(const Capability& capability,
                                                        std::string_view data, uint64_t offset,
                                                        HolePolicy hole_policy, IoOptions options) {
  Clock& clock = router_.get_clock();
  const TimePoint deadline = clock.now() + options.timeout;
  Call call{capability, std::move(options), deadline};
  WriteAtEndResult result;
  for (Backoff backoff; result.byte_count < data.size();) {
    // This also moves an overhang, whose range would otherwise pass for a hole.
    const auto snapshot = co_await find_end(call);
    LDFS_CO_RETURN_IF_ERROR(snapshot.status());
    result.file_size = (*snapshot)->size;
    const uint64_t position = offset + result.byte_count;
    const bool is_at_end = position == result.file_size;
    if (position > result.file_size || (!is_at_end && hole_policy == HolePolicy::kRefuse)) break;
    const std::string_view part = data.substr(
        result.byte_count, is_at_end ? capability.layout.stripe_size
                                     : get_stripe(capability.layout, position).end - position);
    const Status status = co_await (is_at_end ? append_at_size(call, *snapshot, part)
                                              : fill_hole(call, *snapshot, part, position));
    if (status.ok()) {
      result.byte_count += part.size();
      result.file_size = std::max(result.file_size, position + part.size());
    } else if (find_refusal(status) != Refusal::kConditionFailed) {
      co_return status;
    } else if (is_at_end) {
      co_await wait_for(call, backoff.record_attempt(clock.now()));
    } else {
      hole_policy = HolePolicy::kRefuse;
    }
  }
  co_return result;
}

Task<StatusOr<std::optional<uint64_t>>> Appender::send_record(Call& call,
                                                              const SizeSnapshot& snapshot,
                                                              const PayloadView& record,
                                                              uint64_t max_offset) {
  const GroupId group = locate_group(call.capability.layout, snapshot.size);
  return send_write(call,
                    {.group = group,
                     .range = {snapshot.size, snapshot.size + record.data.size()},
                     .fence = router_.get_routes().get_fence(group),
                     .size_condition = {{max_offset, snapshot.groups[group].newest_tombstone}},
                     .payload = record});
}

Task<Status> Appender::append_at_size(Call& call, Snapshot snapshot, std::string_view record) {
  const FileLayout& layout = call.capability.layout;
  const uint64_t size = snapshot->size;
  if (size > kMaxAppendOffset) co_return make_error(EFBIG, "the file has {} bytes", size);
  const auto offset =
      co_await send_record(call, *snapshot, make_payload_view(BufferView::borrow(record)), size);
  const uint64_t stripe_end = get_stripe(layout, size).end;
  if (!offset.ok() || size + record.size() <= stripe_end ||
      locate_group(layout, stripe_end) == locate_group(layout, size)) {
    co_return offset.status();
  }
  LDFS_CO_RETURN_IF_ERROR(co_await move_overhang(call, stripe_end, snapshot));
  // The move skips the overhang after a concurrent extension of the file, which a write must
  // survive.
  const IoRange overhang = make_write_range(record.substr(stripe_end - size), stripe_end);
  call.options.timeout = call.deadline - router_.get_clock().now();
  co_return co_await writer_.write(call.capability, {&overhang, 1}, call.options);
}

Task<Status> Appender::fill_hole(Call& call, Snapshot snapshot, std::string_view piece,
                                 uint64_t offset) {
  const GroupId group = locate_group(call.capability.layout, offset);
  const FileSize& file = snapshot->groups[group];
  // Below the size that it set, data can be older than the newest tombstone.
  const Version fence = file.truncated_size <= offset ? file.newest_tombstone : Version{};
  co_return (co_await send_write(call, {.group = group,
                                        .range = {offset, offset + piece.size()},
                                        .fence = fence,
                                        .payload = make_payload_view(BufferView::borrow(piece))}))
      .status();
}

Task<SizeQuerier::Result> Appender::find_end(Call& call) {
  const FileLayout& layout = call.capability.layout;
  std::optional<uint64_t> awaited_overhang;
  for (std::pair confirmed_end = last_record_end_;;) {
    const TimePoint start_time = router_.get_clock().now();
    const auto snapshot = co_await sizes_.query_size(call.capability, call.deadline);
    LDFS_CO_RETURN_IF_ERROR(snapshot.status());
    const auto& [size, groups, overhang_offset] = **snapshot;
    if (overhang_offset && std::exchange(awaited_overhang, overhang_offset) != overhang_offset) {
      // Its writer moves it in three round trips, unless it has failed.
      co_await wait_randomly(call, kOverhangDelayFactor * (router_.get_clock().now() - start_time));
      continue;
    }
    if (overhang_offset) {
      hit_probe<"client.other_overhang_found">();
      LDFS_CO_RETURN_IF_ERROR(co_await move_overhang(call, *overhang_offset, *snapshot));
      continue;
    }
    // A size from another group may be what a running truncate has yet to cut.
    const std::pair end{layout.inode, size};
    if (groups[locate_group(layout, size)].size == size ||
        std::exchange(confirmed_end, end) == end) {
      co_return snapshot;
    }
    if (groups[locate_group(layout, size)].newest_tombstone == Version{}) co_return snapshot;
    co_await wait_for(call, kTruncateDelay);
  }
}

// The snapshot precedes the read, so a truncate that follows the read makes the copy conflict.
Task<Status> Appender::move_overhang(Call& call, uint64_t offset, Snapshot snapshot) {
  const GroupId source_group = locate_group(call.capability.layout, offset - 1);
  const GroupId target_group = locate_group(call.capability.layout, offset);
  for (bool has_conflicted = false;; has_conflicted = true) {
    const auto overhang = co_await read_overhang(call, {call.capability, source_group, offset});
    if (!overhang.ok() || overhang->payload.data.empty()) co_return overhang.status();
    const ByteRange range{offset, offset + overhang->payload.data.size()};
    const FileSize& target = snapshot->groups[target_group];
    Status status;
    // With this fence the copy conflicts with any data, such as another appender's copy.
    if ((has_conflicted ? target.size : target.truncated_size) <= offset) {
      status =
          (co_await send_write(
               call, {.group = target_group,
                      .range = range,
                      .fence = target.newest_tombstone,
                      .seal = overhang->seal,
                      .payload = {overhang->payload.checksum, BufferView(overhang->payload.data)}}))
              .status();
    }
    if (status.ok()) {
      status =
          (co_await send_write(call, {.group = source_group,
                                      .range = {offset, kMaxFileSize},
                                      .is_truncate = true,
                                      .size_condition = {{range.end, overhang->newest_tombstone}}}))
              .status();
      co_return find_refusal(status) == Refusal::kConditionFailed ? OkStatus() : status;
    }
    if (find_refusal(status) != Refusal::kConditionFailed) co_return status;
    hit_probe<"client.overhang_copy_conflicted">();
    const auto next_snapshot = co_await sizes_.query_size(call.capability, call.deadline);
    LDFS_CO_RETURN_IF_ERROR(next_snapshot.status());
    snapshot = *next_snapshot;
  }
}

Task<StatusOr<ReadOverhangReply>> Appender::read_overhang(Call& call, ReadOverhangRequest request) {
  for (RoutedRequest route(router_, {&request.group, 1}, call.deadline);;) {
    LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    const StatusOr<ReadOverhangReply> reply = co_await route.send_attempt(request);
    if (reply.ok()) co_return reply;
    LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(reply.status()));
  }
}

Task<StatusOr<std::optional<uint64_t>>> Appender::send_write(Call& call, WriteRequestView request) {
  request.capability = call.capability;
  call.options.timeout = call.deadline - router_.get_clock().now();
  return writer_.write_conditionally(std::move(request), call.options);
}

Task<> Appender::wait_randomly(const Call& call, Duration max_delay) {
  return wait_for(call, Duration(random_.generate_uint64() % std::max(max_delay, 1ns).count()));
}

Task<> Appender::wait_for(const Call& call, Duration delay) {
  Clock& clock = router_.get_clock();
  return sleep_for(clock, std::clamp(call.deadline - clock.now(), 0ns, delay));
}

}  // namespace ldfs
