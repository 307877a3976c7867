#include "client/pieces.h"

namespace ldfs {
namespace {

struct Window {
  IndexedOperation operation;
  size_t count = 0;
  size_t worker_count = 0;
  Future<Status> result;
  size_t next_index = 0;
  Status first_error;
};

Task<> run_worker(Window& window) {
  while (window.next_index < window.count && window.first_error.ok()) {
    window.first_error.Update(co_await window.operation(window.next_index++));
  }
  if (--window.worker_count == 0) window.result.set_value(window.first_error);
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

size_t PieceList::get_window_size(uint64_t window_bytes) const {
  return std::clamp<size_t>(window_bytes / layout_.stripe_size, 1, kMaxWindowSize);
}

Task<Status> run_in_window(Clock& clock, size_t count, size_t window_size,
                           IndexedOperation operation) {
  if (count == 0) co_return OkStatus();
  if (count == 1) co_return co_await operation(0);
  const size_t worker_count = std::min(count, window_size);
  Window window{std::move(operation), count, worker_count, Future<Status>(clock)};
  TaskGroup workers;
  for (size_t index = 0; index < worker_count; ++index) workers.spawn(run_worker(window));
  co_return co_await window.result;
}

}  // namespace ldfs
