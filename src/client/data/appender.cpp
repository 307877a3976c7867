#include "client/data/appender.h"

#include "client/backoff.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr int kOverhangDelayFactor = 8;
constexpr int kRemainingTimeDivisor = 32;
// A longer step has waited for an outage, and says nothing about contention.
constexpr Duration kMaxStepTime = 100ms;
constexpr Duration kFenceRefreshInterval = 5s;  // A full server keeps a write id for 15 s.

bool has_condition_failed(const Status& status) {
  return find_refusal(status) == Refusal::kConditionFailed;
}

}  // namespace

Task<StatusOr<uint64_t>> Appender::append(const Capability& capability, std::string_view data,
                                          IoOptions options) {
  Call call{capability, std::move(options)};
  const size_t stripe_size = capability.layout.stripe_size;
  StatusOr<uint64_t> end_offset = 0;
  for (size_t position = 0; end_offset.ok() && position < data.size(); position += stripe_size) {
    call.deadline = router_.get_clock().now() + call.options.timeout;
    end_offset = co_await append_record(call, data.substr(position));
    // Another call has extended the file meanwhile. EFBIG would promise that nothing was written.
    if (position > 0 && get_errno(end_offset.status()) == EFBIG)
      co_return make_status(EIO, get_message(end_offset.status()));
  }
  co_return end_offset;
}

Task<StatusOr<uint64_t>> Appender::append_record(Call& call, std::string_view data) {
  const FileLayout& layout = call.capability.layout;
  const PayloadView record =
      make_payload_view(BufferView::borrow(data.substr(0, layout.stripe_size)));
  const uint64_t last_record_position = get_stripe(layout, data.size() - 1).begin;
  Clock& clock = router_.get_clock();
  if (const Duration delay = pacer_.get_delay(layout.inode, clock.now()); delay > 0s) {
    hit_probe<"client.append_paced">();
    co_await wait_randomly(call, std::min(2 * delay, (call.deadline - clock.now()) / 2));
  }
  Duration retry_time{};
  const TimePoint start_time = clock.now();
  TimePoint attempt_end_time = start_time;
  for (int refusal_count = 0;; ++refusal_count) {
    const auto snapshot = co_await find_end(call);
    LDFS_CO_RETURN_IF_ERROR(snapshot.status());
    const uint64_t size = (*snapshot)->size;
    if (size + last_record_position > kMaxAppendOffset)
      co_return make_error(EFBIG, "the file has {} bytes", size);
    const auto end =
        co_await try_append(call, **snapshot, record, get_stripe(layout, size).end - 1);
    const TimePoint now = clock.now();
    const Duration attempt_time = now - std::exchange(attempt_end_time, now);
    // One refusal is normal at the end of a stripe.
    if (refusal_count >= 2) retry_time += std::min(attempt_time, kMaxStepTime);
    if (end.ok()) pacer_.record_append(layout.inode, retry_time, now);
    if (!has_condition_failed(end.status())) co_return end;
    hit_probe<"client.append_repeated">();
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
    Status status;
    if (!is_at_end) {
      status = co_await fill_hole(call, *snapshot, part, position);
    } else if (offset + data.size() > kMaxAppendOffset) {
      status = make_error(EFBIG, "the file has {} bytes", position);
    } else {
      const PayloadView record = make_payload_view(BufferView::borrow(part));
      status = (co_await try_append(call, **snapshot, record, position)).status();
    }
    if (status.ok()) {
      call.deadline = clock.now() + call.options.timeout;
      result.byte_count += part.size();
      result.file_size = std::max(result.file_size, position + part.size());
    } else if (!has_condition_failed(status)) {
      co_return status;
    } else if (is_at_end) {
      co_await wait_for(call, backoff.record_attempt(clock.now()));
    } else {
      hole_policy = HolePolicy::kRefuse;
    }
  }
  co_return result;
}

Task<Status> Appender::extend(const Capability& capability, uint64_t size, IoOptions options) {
  Clock& clock = router_.get_clock();
  const TimePoint deadline = clock.now() + options.timeout;
  Call call{capability, std::move(options), deadline};
  const GroupId group = locate_group(capability.layout, size - 1);
  for (Backoff backoff;; co_await wait_for(call, backoff.record_attempt(clock.now()))) {
    const auto snapshot = co_await find_end(call, size);
    if (!snapshot.ok() || (*snapshot)->size >= size) co_return snapshot.status();
    const auto result = co_await send_tombstone(
        call, group, size, {size, (*snapshot)->groups[group].newest_tombstone});
    if (!has_condition_failed(result.status())) co_return result.status();
  }
}

// The tombstones hide the overhangs below `size` from other appenders, so a known one is copied
// first. That changes only bytes below `size`: a delayed truncate would conflict with any other.
Task<Status> Appender::truncate(const Capability& capability, uint64_t size, IoOptions options) {
  const FileLayout& layout = capability.layout;
  Call call{capability, options, router_.get_clock().now() + options.timeout};
  absl::btree_set<uint64_t> offsets;
  CallStart start = writer_.record_call_start();
  if (options.call_start == nullptr) options.call_start = &start;
  if (size > layout.stripe_size) {
    const auto snapshot = co_await sizes_.query_size(capability, call.deadline);
    LDFS_CO_RETURN_IF_ERROR(snapshot.status());
    if (const auto offset = (*snapshot)->overhang_offset; offset && *offset < size) {
      offsets.insert(*offset);
      const TimePoint now = router_.get_clock().now();
      co_await try_move_overhang({capability, options, now + (call.deadline - now) / 2}, *offset,
                                 size);
    }
    offsets.insert(get_stripe(layout, (*snapshot)->size).end);  // Of an append in flight.
    options.timeout = call.deadline - router_.get_clock().now();
  }
  LDFS_CO_RETURN_IF_ERROR(co_await writer_.truncate(capability, size, std::move(options)));
  for (const uint64_t offset : offsets) {
    if (offset >= size || offset - layout.stripe_size > kMaxAppendOffset) break;
    // A removal would conflict with the equal truncates of other ranks.
    const Status status = co_await move_overhang(call, offset, {}, /*follows_fence=*/false, size);
    // A truncate must work on a full cluster.
    if (!status.ok() && get_errno(status) != ENOSPC) co_return status;
  }
  co_return OkStatus();
}

Task<Status> Appender::write(const Capability& capability, std::span<const IoRange> ranges,
                             IoOptions options, bool is_ordered) {
  options.move_overhang = [this, &capability](uint64_t offset, TimePoint deadline) {
    return try_move_overhang({capability, {}, deadline}, offset);
  };
  return writer_.write(capability, ranges, std::move(options), is_ordered);
}

// The record is that of another call, so an error does not concern this one.
Task<> Appender::try_move_overhang(Call call, uint64_t offset, std::optional<uint64_t> max_end) {
  (co_await move_overhang(call, offset, {}, /*follows_fence=*/false, max_end)).IgnoreError();
}

Task<StatusOr<uint64_t>> Appender::try_append(Call& call, SizeSnapshot snapshot, PayloadView record,
                                              uint64_t max_offset) {
  const FileLayout& layout = call.capability.layout;
  const ByteRange range{snapshot.size, snapshot.size + record.data.size()};
  const uint64_t stripe_end = get_stripe(layout, range.begin).end;
  const GroupId group = locate_group(layout, range.begin);
  const GroupId next_group = locate_group(layout, stripe_end);
  LDFS_CO_RETURN_IF_ERROR(co_await close_previous_stripe(call, snapshot));
  LDFS_CO_RETURN_IF_ERROR(co_await confirm_size_source(call, snapshot));
  if (next_group != group && range.end > stripe_end) {
    // The copy yields to any data, which therefore must not come from a call that failed earlier.
    LDFS_CO_RETURN_IF_ERROR(co_await write_barrier(call, snapshot, next_group));
  } else if (next_group != group) {
    max_offset = std::min(max_offset, stripe_end - range.size());
  }
  const auto result = co_await send_write(
      call, {.group = group,
             .range = range,
             .fence = router_.get_routes().get_fence(group),
             .size_condition = {{max_offset, snapshot.groups[group].newest_tombstone}},
             .payload = record});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  // The offset is unknown if a resend found the record replaced.
  const uint64_t max_end = result->append_offset.value_or(max_offset) + range.size();
  if (max_end > stripe_end) {
    LDFS_CO_RETURN_IF_ERROR(co_await move_overhang(
        call, stripe_end, snapshot.groups[next_group].newest_tombstone, /*follows_fence=*/true));
  }
  co_return result->append_offset.value_or(range.begin) + range.size();
}

// After an extension, the previous stripe can still accept a delayed append, whose overhang would
// share its range with the next record.
Task<Status> Appender::close_previous_stripe(Call& call, SizeSnapshot& snapshot) {
  const FileLayout& layout = call.capability.layout;
  const uint64_t begin = get_stripe(layout, snapshot.size).begin;
  const GroupId previous_group = locate_group(layout, begin - 1);
  const std::tuple stripe{layout.inode, begin,
                          snapshot.groups[locate_group(layout, begin)].newest_tombstone};
  if (snapshot.groups[previous_group].size >= begin || closed_stripe_ == stripe)
    co_return OkStatus();
  LDFS_CO_RETURN_IF_ERROR(co_await write_barrier(call, snapshot, previous_group));
  closed_stripe_ = stripe;
  co_return OkStatus();
}

// The last stripe's primary may have forgotten a truncate that has yet to reach the group from
// which the size is. With the barrier that truncate fails there, instead of succeeding with a hole.
Task<Status> Appender::confirm_size_source(Call& call, SizeSnapshot& snapshot) {
  const FileSize& target = snapshot.groups[locate_group(call.capability.layout, snapshot.size)];
  const auto source = std::ranges::find(snapshot.groups, snapshot.size, &FileSize::size);
  if (target.size == snapshot.size || target.newest_tombstone == Version{} ||
      source == snapshot.groups.end()) {
    co_return OkStatus();
  }
  co_return co_await write_barrier(call, snapshot, source - snapshot.groups.begin());
}

Task<Status> Appender::write_barrier(Call& call, SizeSnapshot& snapshot, GroupId group) {
  FileSize& file = snapshot.groups[group];
  const auto result =
      co_await send_tombstone(call, group, file.size, {file.size, file.newest_tombstone});
  if (result.ok()) file.newest_tombstone = result->record_version;
  co_return result.status();
}

Task<Status> Appender::fill_hole(Call& call, Snapshot snapshot, std::string_view piece,
                                 uint64_t offset) {
  const GroupId group = locate_group(call.capability.layout, offset);
  const Version fence = snapshot->groups[group].newest_tombstone;
  co_return (co_await send_write(call, {.group = group,
                                        .range = {offset, offset + piece.size()},
                                        .fence = fence,
                                        .payload = make_payload_view(BufferView::borrow(piece))}))
      .status();
}

// A size query has no fences, and a resent append fails if write ids above its fence have expired.
void Appender::refresh_fences(const FileLayout& layout) {
  const TimePoint now = router_.get_clock().now();
  if (now < next_refresh_time_) return;
  next_refresh_time_ = now + kFenceRefreshInterval;
  for (GroupId group = 0; group < layout.group_count; ++group) {
    if (const auto primary = router_.get_routes().find_primary(group))
      router_.get_pool().query_fences(*primary);
  }
}

Task<SizeQuerier::Result> Appender::find_end(Call& call, uint64_t sufficient_size) {
  const FileLayout& layout = call.capability.layout;
  refresh_fences(layout);
  std::optional<uint64_t> awaited_overhang;
  for (std::optional<std::pair<GroupId, Version>> awaited_tombstone;;) {
    const TimePoint start_time = router_.get_clock().now();
    const auto snapshot = co_await sizes_.query_size(call.capability, call.deadline);
    LDFS_CO_RETURN_IF_ERROR(snapshot.status());
    const auto& [size, groups, overhang_offset] = **snapshot;
    if (size >= sufficient_size) co_return snapshot;
    if (overhang_offset && std::exchange(awaited_overhang, overhang_offset) != overhang_offset) {
      // Its writer moves it in three round trips, unless it has failed.
      co_await wait_randomly(
          call,
          kOverhangDelayFactor * std::min(router_.get_clock().now() - start_time, kMaxStepTime));
      continue;
    }
    if (overhang_offset) {
      hit_probe<"client.other_overhang_found">();
      const GroupId target_group = locate_group(layout, *overhang_offset);
      LDFS_CO_RETURN_IF_ERROR(co_await wait_for_truncates(call, target_group));
      LDFS_CO_RETURN_IF_ERROR(
          co_await move_overhang(call, *overhang_offset, groups[target_group].newest_tombstone));
      continue;
    }
    // If the size is from another group, a running truncate may have reached only one of the two.
    const GroupId group = locate_group(layout, size);
    const std::pair tombstone{group, groups[group].newest_tombstone};
    if (groups[group].size == size || std::exchange(awaited_tombstone, tombstone) == tombstone)
      co_return snapshot;
    const auto source = std::ranges::find(groups, size, &FileSize::truncated_size);
    if (source != groups.end()) {
      LDFS_CO_RETURN_IF_ERROR(co_await wait_for_truncates(call, source - groups.begin()));
    } else if (tombstone.second == Version{}) {
      co_return snapshot;
    }
    LDFS_CO_RETURN_IF_ERROR(co_await wait_for_truncates(call, group));
  }
}

Task<Status> Appender::wait_for_truncates(Call& call, GroupId group) {
  co_return (co_await send_write(call, {.group = group,
                                        .range = {kMaxFileSize - 1, kMaxFileSize},
                                        .is_truncate = true,
                                        .truncate_signal = TruncateSignal::kWait}))
      .status();
}

// The fence precedes the read, so a truncate that follows the read makes the copy conflict.
Task<Status> Appender::move_overhang(Call& call, uint64_t offset, Version fence, bool follows_fence,
                                     std::optional<uint64_t> max_end) {
  const GroupId source_group = locate_group(call.capability.layout, offset - 1);
  const GroupId target_group = locate_group(call.capability.layout, offset);
  if (source_group == target_group) co_return OkStatus();
  for (;; follows_fence = false) {
    const auto overhang = co_await read_overhang(
        call, {call.capability, source_group, offset, max_end.value_or(kMaxFileSize)});
    if (!overhang.ok() || overhang->payload.data.empty()) co_return overhang.status();
    const ByteRange range{offset, offset + overhang->payload.data.size()};
    const PayloadView payload{overhang->payload.checksum, BufferView(overhang->payload.data)};
    if (!follows_fence && fence != Version{}) {
      // As in confirm_size_source(), but a barrier would hide the overhang.
      const auto renewal =
          co_await send_write(call, {.group = source_group,
                                     .range = range,
                                     .size_condition = {{kMaxFileSize, overhang->newest_tombstone}},
                                     .seal = overhang->seal,
                                     .payload = payload});
      if (has_condition_failed(renewal.status())) continue;
      LDFS_CO_RETURN_IF_ERROR(renewal.status());
    }
    // The copy fills only holes. To delayed writes it is as old as its append.
    const auto copy =
        co_await send_write(call, {.group = target_group,
                                   .range = range,
                                   .fence = fence,
                                   .timing = {overhang->age - (overhang->age / kClockDriftDivisor)},
                                   .seal = overhang->seal,
                                   .payload = payload});
    if (copy.ok() && copy->append_offset) {
      if (max_end) co_return OkStatus();
      const auto removal = co_await send_tombstone(call, source_group, offset,
                                                   {range.end, overhang->newest_tombstone});
      co_return has_condition_failed(removal.status()) ? OkStatus() : removal.status();
    }
    if (copy.ok()) continue;
    if (!has_condition_failed(copy.status())) co_return copy.status();
    hit_probe<"client.overhang_copy_conflicted">();
    const auto snapshot = co_await sizes_.query_size(call.capability, call.deadline);
    LDFS_CO_RETURN_IF_ERROR(snapshot.status());
    fence = (*snapshot)->groups[target_group].newest_tombstone;
    LDFS_CO_RETURN_IF_ERROR(co_await wait_for_truncates(call, target_group));
  }
}

Task<StatusOr<WriteResult>> Appender::send_tombstone(Call& call, GroupId group, uint64_t size,
                                                     SizeCondition condition) {
  return send_write(call, {.group = group,
                           .range = {size, kMaxFileSize},
                           .is_truncate = true,
                           .size_condition = condition});
}

Task<StatusOr<ReadOverhangReply>> Appender::read_overhang(Call& call, ReadOverhangRequest request) {
  for (RoutedRequest route(router_, {&request.group, 1}, call.deadline);;) {
    LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    StatusOr<ReadOverhangReply> reply = co_await route.send_attempt(request);
    if (reply.ok() && !reply->payload.has_valid_checksum()) {
      reply = make_refusal(Refusal::kCorruptPayload, "the reply's overhang at offset {} is corrupt",
                           request.offset);
    }
    if (reply.ok()) co_return reply;
    LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(reply.status()));
  }
}

Task<StatusOr<WriteResult>> Appender::send_write(Call& call, WriteRequestView request) {
  request.capability = call.capability;
  IoOptions options = call.options;
  options.timeout = call.deadline - router_.get_clock().now();
  return writer_.write_conditionally(std::move(request), std::move(options));
}

Task<> Appender::wait_randomly(const Call& call, Duration max_delay) {
  return wait_for(call, Duration(random_.generate_uint64() % std::max(max_delay, 1ns).count()));
}

Task<> Appender::wait_for(const Call& call, Duration delay) {
  Clock& clock = router_.get_clock();
  return sleep_for(clock, std::clamp(call.deadline - clock.now(), 0ns, delay));
}

}  // namespace ldfs
