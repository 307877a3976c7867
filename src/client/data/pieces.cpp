#include "client/data/pieces.h"

namespace ldfs {
namespace {

// A frame copies a smaller buffer, and then checksums it a second time.
constexpr size_t kMinScatteredPartSize = 2 * kKiB;

// Calls `visit` with each maximal run of `parts` that is contiguous in memory.
void visit_memory_runs(std::span<const IoRange> parts, auto visit) {
  std::string_view run;
  for (const IoRange& part : parts) {
    if (!run.empty() && run.data() + run.size() != part.bytes.data()) visit(std::exchange(run, {}));
    run = {part.bytes.data() - run.size(), run.size() + part.bytes.size()};
  }
  visit(run);
}

ScatteredView collect_bytes(std::span<const IoRange> parts) {
  size_t run_count = 0;
  size_t byte_count = 0;
  visit_memory_runs(parts, [&](std::string_view run) {
    ++run_count;
    byte_count += run.size();
  });
  ScatteredView view;
  if (run_count == 1 || byte_count >= run_count * kMinScatteredPartSize) {
    view.reserve_parts(run_count);
    visit_memory_runs(parts, [&](std::string_view run) { view.append(BufferView::borrow(run)); });
    return view;
  }
  Buffer bytes = Buffer::allocate(byte_count);
  char* output = bytes.data();
  visit_memory_runs(parts, [&](std::string_view run) { output += run.copy(output, run.size()); });
  view.append(BufferView(std::move(bytes)));
  return view;
}

struct Window {
  Future<bool> progress;  // Set when an operation ends.
  WindowUsage usage;
  Status first_error;
};

Task<> run_counted(Window& window, uint64_t byte_count, Task<Status> operation) {
  window.usage.add_operation(byte_count);
  window.first_error.Update(co_await operation);
  window.usage.remove_operation(byte_count);
  window.progress.set_value(true);
}

Task<Status> run_several(Clock& clock, uint64_t window_bytes, WindowedOperations operations) {
  Window window{Future<bool>(clock), WindowUsage(window_bytes)};
  TaskGroup running;
  for (size_t index = 0;;) {
    for (; index < operations.count && window.first_error.ok(); ++index) {
      const uint64_t byte_count = operations.count_bytes(index);
      if (!window.usage.has_room(byte_count)) break;
      running.spawn(run_counted(window, byte_count, operations.run_operation(index)));
    }
    if (running.empty()) co_return window.first_error;
    window.progress = Future<bool>(clock);
    co_await window.progress;
  }
}

}  // namespace

PieceList::PieceList(const FileLayout& layout, std::span<const IoRange> ranges,
                     uint64_t max_request_bytes) {
  const GroupPartition partition = partition_by_group(
      layout, ranges.size(), [&](size_t index) { return ranges[index].get_range(); },
      max_request_bytes);
  parts_.reserve(partition.parts.size());
  for (const auto& [range, range_index] : partition.parts)
    parts_.push_back(ranges[range_index].slice(range));
  pieces_.reserve(partition.requests.size());
  for (const GroupPartition::Request& request : partition.requests) {
    const auto parts = std::span(parts_).subspan(request.first_part_index, request.part_count);
    pieces_.push_back({make_range_list(parts), request});
  }
}

bool PieceList::fits_window(uint64_t window_bytes) const {
  WindowUsage usage(window_bytes);
  for (size_t index = 0; index < size(); ++index) {
    if (!usage.has_room(count_bytes(index))) return false;
    usage.add_operation(count_bytes(index));
  }
  return true;
}

RangeList make_range_list(std::span<const IoRange> parts) {
  RangeListBuilder builder;
  builder.reserve_ranges(parts.size());
  for (const IoRange& part : parts) builder.add_range(part.get_range());
  return builder.build_list();
}

ScatteredPayload make_scattered_payload(std::span<const IoRange> parts) {
  ScatteredPayload payload{.data = collect_bytes(parts)};
  if (std::ranges::none_of(parts, [](const IoRange& part) { return part.checksum.has_value(); })) {
    for (const BufferView& view : payload.data.get_parts())
      payload.checksum = compute_crc32c(view.view(), payload.checksum);
    return payload;
  }
  for (const auto& [offset, bytes, checksum] : parts) {
    payload.checksum = checksum ? combine_crc32c(payload.checksum, *checksum, bytes.size())
                                : compute_crc32c({bytes.data(), bytes.size()}, payload.checksum);
  }
  return payload;
}

Task<Status> run_in_window(Clock& clock, uint64_t window_bytes, WindowedOperations operations) {
  return operations.count == 1 ? operations.run_operation(0)
                               : run_several(clock, window_bytes, operations);
}

}  // namespace ldfs
