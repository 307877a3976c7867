#include "client/data/pieces.h"

namespace ldfs {
namespace {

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

PieceList::PieceList(const FileLayout& layout, std::span<const IoRange> ranges)
    : layout_(layout), ranges_(ranges) {
  uint64_t offset = 0;
  for (size_t next = 0; next < ranges.size();) {
    const size_t first = next;
    const ByteRange stripe =
        get_first_piece(layout, {std::max(offset, ranges[next].offset), kMaxFileSize});
    RangeListBuilder builder;
    for (; next < ranges.size(); ++next) {
      const ByteRange part = ranges[next].get_range().intersect(stripe);
      if (part.empty() || !builder.can_add(part)) break;
      builder.add_range(part);
      offset = part.end;
      if (offset < ranges[next].get_range().end) break;
    }
    if (stripe.empty()) break;  // The remaining bytes of a read are past kMaxFileSize.
    pieces_.push_back({builder.build_list(), first});
  }
}

BufferView PieceList::gather_bytes(size_t index) const {
  const char* end = nullptr;
  size_t size = 0;
  bool is_contiguous = true;
  visit_memory(index, [&](const IoRange& part) {
    is_contiguous = is_contiguous && (size == 0 || part.bytes.data() == end);
    end = part.bytes.data() + part.bytes.size();
    size += part.bytes.size();
  });
  if (is_contiguous) return BufferView::borrow({end - size, size});
  Buffer bytes = Buffer::allocate(size);
  char* output = bytes.data();
  visit_memory(index, [&](const IoRange& part) {
    output = std::copy_n(part.bytes.data(), part.bytes.size(), output);
  });
  return BufferView(std::move(bytes));
}

Task<Status> run_in_window(Clock& clock, uint64_t window_bytes, WindowedOperations operations) {
  return operations.count == 1 ? operations.run_operation(0)
                               : run_several(clock, window_bytes, operations);
}

}  // namespace ldfs
