#include "client/data/writer.h"

#include <ranges>

#include "client/data/pieces.h"
#include "runtime/io_loops.h"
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

}  // namespace

Task<Status> Writer::write(const Capability& capability, std::span<const IoRange> ranges,
                           IoOptions options, bool is_ordered) {
  return apply_modification({capability, ranges, 0, is_ordered}, std::move(options));
}

CallStart Writer::record_call_start() const {
  const auto group_count = static_cast<GroupId>(router_.get_routes().get_group_count());
  return {router_.get_routes(), std::views::iota(GroupId{0}, group_count),
          router_.get_clock().now(), next_request_number_};
}

Task<Status> Writer::truncate(const Capability& capability, uint64_t size, IoOptions options) {
  return apply_modification({.capability = capability, .truncated_size = size}, std::move(options));
}

Task<StatusOr<WriteResult>> Writer::write_conditionally(WriteRequestView request,
                                                        IoOptions options) {
  CallStart start(router_.get_routes(), std::array{request.group}, router_.get_clock().now(),
                  next_request_number_);
  const WriteCall call{start, start.get_time(), std::move(options), low_water_mark_};
  const uint64_t request_number = request.request_number = reserve_numbers(1);
  const absl::Cleanup finish_call = [&] { release_numbers(request_number); };
  request.is_conditional = true;
  PieceWriter writer(router_, call, std::move(request), call.start_time + call.options.timeout);
  const Status status = co_await writer.write_piece();
  if (status.ok()) co_return writer.get_result();
  co_return status;
}

uint64_t Writer::reserve_numbers(size_t count) {
  first_request_numbers_.insert(next_request_number_);
  return std::exchange(next_request_number_, next_request_number_ + count);
}

void Writer::release_numbers(uint64_t first_number) {
  first_request_numbers_.erase(first_number);
  low_water_mark_ =
      first_request_numbers_.empty() ? next_request_number_ : *first_request_numbers_.begin();
}

Task<Status> Writer::apply_modification(Modification modification, IoOptions options) {
  const FileLayout& layout = modification.capability.layout;
  const bool is_truncate = modification.ranges.empty();
  const PieceList pieces(layout, modification.ranges);
  const size_t piece_count = is_truncate ? layout.group_count : pieces.size();
  const auto get_group = [&](size_t index) {
    return is_truncate ? static_cast<GroupId>(index) : pieces.get_group(index);
  };

  Clock& clock = router_.get_clock();
  const TimePoint entry_time = clock.now();
  const auto groups = std::views::iota(size_t{0}, piece_count) | std::views::transform(get_group);
  std::optional<CallStart> own_start;
  CallStart& start =
      options.call_start != nullptr
          ? *options.call_start
          : own_start.emplace(router_.get_routes(), groups, entry_time, next_request_number_);
  const WriteCall call{start, is_truncate ? start.get_time() : entry_time, std::move(options),
                       low_water_mark_};
  if (own_start && modification.ranges.size() == 1 &&
      modification.ranges.front().bytes.size() >= kMinLongCallBytes) {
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

  const uint64_t first_number = reserve_numbers(piece_count);
  const absl::Cleanup finish_call = [&] { release_numbers(first_number); };

  const Duration timeout = call.options.timeout - (clock.now() - entry_time);
  const bool is_bulk = !is_truncate && (call.options.is_bulk || piece_count > kMaxLonePieces);
  const auto count_bytes = [&](size_t index) {
    return is_truncate ? 0 : pieces.count_bytes(index);
  };
  const auto start_piece = [&](size_t index) {
    WriteRequestView request{.capability = modification.capability,
                             .group = get_group(index),
                             .range = is_truncate
                                          ? ByteRange{modification.truncated_size, kMaxFileSize}
                                          : pieces.get_bounds(index),
                             .is_truncate = is_truncate,
                             .request_number = first_number + index,
                             .fence = start.find_group(get_group(index))->fence,
                             .is_bulk = is_bulk || count_bytes(index) >= kMinBulkWriteBytes};
    // The two pieces of an ordered write share one timeout.
    const TimePoint deadline =
        modification.is_ordered ? entry_time + call.options.timeout : clock.now() + timeout;
    return write_piece(call, std::move(request), pieces, index, deadline);
  };
  const uint64_t window_bytes =
      modification.is_ordered ? 0 : router_.get_options().call_window_bytes;
  const Status status =
      co_await run_in_window(clock, window_bytes, {piece_count, count_bytes, start_piece});
  if (is_truncate) finish_truncate(modification.capability, first_number);
  co_return status;
}

void Writer::finish_truncate(const Capability& capability, uint64_t first_number) {
  for (GroupId group = 0; group < capability.layout.group_count; ++group) {
    const std::optional<ServerId> primary = router_.get_routes().find_primary(group);
    if (!primary || !router_.get_pool().get_connection(*primary)) continue;
    router_.get_pool().get_connection(*primary)->start_call(
        WriteRequestView{.capability = capability,
                         .group = group,
                         .range = {kMaxFileSize - 1, kMaxFileSize},
                         .is_truncate = true,
                         .request_number = first_number + group,
                         .truncate_signal = TruncateSignal::kFinish},
        [](const StatusOr<WriteReply>& /*reply*/) {}, Destination::make(*primary));
  }
}

Task<Status> Writer::write_piece(const WriteCall& call, WriteRequestView request,
                                 const PieceList& pieces, size_t index, TimePoint deadline) {
  const IoLoops::Call io_call(request.is_truncate ? nullptr : router_.get_options().io_loops);
  if (!request.is_truncate) {
    request.range_table = pieces.get_ranges(index).get_table();
    if (call.options.checksum && pieces.size() == 1) {
      request.payload = {*call.options.checksum, pieces.gather_bytes(index)};
    } else {
      co_await io_call.run_work(request.range.size(), [&] {
        request.payload = make_payload_view(pieces.gather_bytes(index));
      });
    }
  }
  std::vector<IoRange> parts;
  if (call.options.refused_ranges != nullptr)
    pieces.visit_memory(index, [&](const IoRange& part) { parts.push_back(part); });
  Status status;
  {
    PieceWriter writer(router_, call, request, deadline, std::move(parts));
    status = co_await writer.write_piece();
    request.fence = writer.get_fence();
    parts = writer.get_overtaken_parts();
  }
  if (status.ok() ? parts.empty() : get_errno(status) != ESTALE) co_return status;
  std::ranges::sort(parts, {}, &IoRange::offset);
  for (int count = 0; count < kMaxByteComparisons; ++count) {
    const size_t part_count = parts.size();
    if (co_await write_if_equal(call, request, parts, deadline)) co_return OkStatus();
    if (parts.empty() || parts.size() == part_count) break;
  }
  for (const IoRange& part : parts) call.options.refused_ranges->add_part(part);
  co_return status;
}

// The record also stands for younger calls. With the piece's request number, this session's other
// running calls would take it for that of an earlier call, and replace it.
Task<bool> Writer::write_if_equal(const WriteCall& call, WriteRequestView request,
                                  std::vector<IoRange>& parts, TimePoint deadline) {
  if (!request.capability.can_compare) co_return false;
  if (!parts.empty()) set_piece_parts(request, parts);
  // With a large stripe, the payload may leave no room for the parts in the frame.
  const size_t frame_size =
      request.payload.data.size() + (parts.size() * kMaxPartBytes) + kMaxWriteHeaderBytes;
  if (parts.size() <= kMaxListRanges && frame_size <= kMaxClientFrameSize) {
    for (const IoRange& part : parts) request.compared_ranges.push_back(part.get_range());
  }
  const uint64_t request_number = request.request_number = reserve_numbers(1);
  const absl::Cleanup finish_call = [&] { release_numbers(request_number); };
  request.is_conditional = request.accepts_equal_bytes = true;
  PieceWriter writer(router_, call, std::move(request), deadline);
  if ((co_await writer.write_piece()).ok()) co_return true;
  const std::vector<IoRange> old_parts = std::exchange(parts, {});
  for (uint32_t index = 0; index < old_parts.size(); ++index) {
    if (std::ranges::binary_search(writer.get_result().differing_ranges, index)) {
      call.options.refused_ranges->add_part(old_parts[index]);
    } else {
      parts.push_back(old_parts[index]);
    }
  }
  co_return false;
}

}  // namespace ldfs
