#include "client/data/writer.h"

#include <ranges>

#include "client/data/pieces.h"
#include "common/probe.h"
#include "transport/frame.h"

namespace ldfs {
namespace {

// Such a call first refreshes its fences, as an open does. It can last so long that the ages no
// longer tell the records from just before it from younger ones.
constexpr uint64_t kMinLongCallBytes = 16 * kMiB;
// Each one sends the payload. Three suffice unless other calls keep writing the piece's ranges.
constexpr int kMaxByteComparisons = 4;
constexpr size_t kMaxPartBytes = 32;  // In `range_table` and `compared_ranges` together.
constexpr size_t kMaxWriteHeaderBytes = 4 * kKiB;

// Returns the result that the failure of `parts` gives their call.
Status record_error(const IoOptions& options, std::span<const IoRange> parts, const Status& error) {
  if (options.range_errors == nullptr || get_errno(error) == ECANCELED) return error;
  for (const IoRange& part : parts) options.range_errors->add_part(part, error);
  return OkStatus();
}

}  // namespace

CallStart Writer::record_call_start() const {
  const auto group_count = static_cast<GroupId>(router_.get_routes().get_group_count());
  return {router_.get_routes(), std::views::iota(GroupId{0}, group_count),
          router_.get_clock().now(), numbers_.get_next_number()};
}

Task<Status> Writer::write(const Capability& capability, std::span<const IoRange> ranges,
                           IoOptions options, bool is_ordered) {
  // The combiner joins only pieces whose bounds are disjoint.
  const PieceList pieces(capability.layout, ranges,
                         options.has_neighbors ? 0 : kMaxGroupRequestBytes);
  const size_t piece_count = pieces.size();
  const auto get_group = [&](size_t index) { return pieces.get_group(index); };

  Clock& clock = router_.get_clock();
  const TimePoint entry_time = clock.now();
  const auto groups = std::views::iota(size_t{0}, piece_count) | std::views::transform(get_group);
  std::optional<CallStart> own_start;
  CallStart& start =
      options.call_start != nullptr
          ? *options.call_start
          : own_start.emplace(router_.get_routes(), groups, entry_time, numbers_.get_next_number());
  const WriteCall call{start, entry_time, std::move(options), numbers_};
  if (own_start && ranges.size() == 1 && ranges.front().bytes.size() >= kMinLongCallBytes) {
    co_await router_.refresh_fences({groups.begin(), groups.end()},
                                    entry_time + call.options.timeout / 2);
    for (const GroupId group : groups) start.load_fence(router_.get_routes(), group, clock.now());
  }
  std::vector<GroupId> unknown_groups;
  for (const GroupId group : groups) {
    if (router_.lacks_fence(group)) unknown_groups.push_back(group);
  }
  if (!unknown_groups.empty())
    co_await router_.load_fences(std::move(unknown_groups), entry_time + call.options.timeout / 2);
  for (const GroupId group : groups)
    start.load_missing_fence(router_.get_routes(), group, clock.now());

  bounds_.record_bound(capability.layout, call.options.stripe_bound);
  if (const uint64_t end = ranges.back().get_range().end; !bounds_.covers(capability.layout, end)) {
    LDFS_CO_RETURN_IF_ERROR(
        co_await bounds_.raise_bound(capability, end, entry_time + call.options.timeout));
  }

  const uint64_t first_number = numbers_.reserve_numbers(piece_count);
  const absl::Cleanup finish_call = [&] { numbers_.release_numbers(first_number); };

  const Duration timeout = call.options.timeout - (clock.now() - entry_time);
  const bool is_bulk = call.options.is_bulk || piece_count > kMaxLonePieces ||
                       router_.get_pool().has_exceeded_share(capability);
  const auto count_bytes = [&](size_t index) { return pieces.count_bytes(index); };
  const auto make_request = [&](size_t index) {
    return WriteRequestView{.capability = capability,
                            .group = get_group(index),
                            .range = pieces.get_bounds(index),
                            .request_number = first_number + index,
                            .fence = start.find_group(get_group(index))->fence,
                            .is_bulk = is_bulk || count_bytes(index) >= kMinBulkWriteBytes,
                            .range_table = pieces.get_ranges(index).get_table()};
  };
  // The two pieces of an ordered write share one deadline, which the first may have renewed.
  TimePoint last_deadline = entry_time + call.options.timeout;
  const auto start_piece = [&](size_t index) {
    if (pieces.get_bounds(index).size() > capability.layout.stripe_size)
      hit_probe<"client.group_request">();
    const TimePoint deadline = is_ordered ? last_deadline : clock.now() + timeout;
    return write_piece(call, make_request, index, pieces.get_parts(index), deadline, last_deadline);
  };
  const uint64_t window_bytes = is_ordered ? 0 : router_.get_options().call_window_bytes;
  co_return co_await run_in_window(clock, window_bytes, {piece_count, count_bytes, start_piece});
}

Task<Status> Writer::write_piece(const WriteCall& call, RequestFactory make_request, size_t index,
                                 std::span<const IoRange> parts, TimePoint deadline,
                                 TimePoint& renewed_deadline) {
  // Otherwise an outage would cost one timeout for each window of the list.
  if (const RangeErrors* errors = call.options.range_errors;
      errors && !errors->get_timeout_error().ok())
    co_return record_error(call.options, parts, Status(errors->get_timeout_error()));
  Status status;
  Version fence;
  std::vector<IoRange> overtaken_parts;
  {
    PieceWriter writer(router_, call, make_request(index), deadline, parts);
    status = co_await writer.write_piece();
    fence = writer.get_fence();
    deadline = renewed_deadline = writer.get_deadline();
    overtaken_parts = writer.get_overtaken_parts();
  }
  if (!status.ok() && (get_errno(status) != ESTALE || overtaken_parts.empty()))
    co_return record_error(call.options, parts, status);
  if (overtaken_parts.empty()) co_return OkStatus();
  WriteRequestView request = make_request(index);
  request.fence = fence;
  const Status comparison_status =
      co_await write_equal_parts(call, std::move(request), overtaken_parts, deadline);
  if (overtaken_parts.empty()) co_return OkStatus();
  if (!comparison_status.ok()) status = comparison_status;
  co_return record_error(call.options, overtaken_parts,
                         status.ok() ? make_stale_write_error() : status);
}

Task<Status> Writer::write_equal_parts(const WriteCall& call, WriteRequestView request,
                                       std::vector<IoRange>& parts, TimePoint deadline) {
  if (!request.capability.can_compare) co_return OkStatus();
  std::ranges::sort(parts, {}, &IoRange::offset);
  std::vector<IoRange> differing_parts;
  Status status;
  for (int count = 0; count < kMaxByteComparisons && status.ok() && !parts.empty(); ++count) {
    const size_t part_count = parts.size();
    status = co_await write_if_equal(call, request, parts, differing_parts, deadline);
    if (parts.size() == part_count) break;
  }
  parts.insert(parts.end(), differing_parts.begin(), differing_parts.end());
  co_return status;
}

// The record also stands for younger calls. With the piece's request number, this session's other
// running calls would take it for that of an earlier call, and replace it.
Task<Status> Writer::write_if_equal(const WriteCall& call, WriteRequestView request,
                                    std::vector<IoRange>& parts,
                                    std::vector<IoRange>& differing_parts, TimePoint deadline) {
  set_piece_parts(request, parts);
  // With a large stripe, the payload may leave no room for the parts in the frame.
  const size_t frame_size =
      request.payload.data.size() + (parts.size() * kMaxPartBytes) + kMaxWriteHeaderBytes;
  if (parts.size() > 1 && parts.size() <= kMaxListRanges && frame_size <= kMaxClientFrameSize) {
    for (const IoRange& part : parts) request.compared_ranges.push_back(part.get_range());
  }
  const uint64_t request_number = request.request_number = numbers_.reserve_numbers(1);
  const absl::Cleanup finish_call = [&] { numbers_.release_numbers(request_number); };
  request.accepts_equal_bytes = true;
  PieceWriter writer(router_, call, std::move(request), deadline);
  const Status status = co_await writer.write_piece();
  // These errors say nothing about the stored bytes.
  if (const int error = get_errno(status);
      error == ENOSPC || error == EDQUOT || error == ETIMEDOUT || error == EIO) {
    co_return status;
  }
  const std::vector<IoRange> old_parts = std::exchange(parts, {});
  for (uint32_t index = 0; !status.ok() && index < old_parts.size(); ++index) {
    const bool differs = std::ranges::binary_search(writer.get_differing_ranges(), index);
    (differs ? differing_parts : parts).push_back(old_parts[index]);
  }
  co_return OkStatus();
}

}  // namespace ldfs
