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

size_t PieceList::size() const {
  return (range_.end - 1) / layout_.stripe_size - range_.begin / layout_.stripe_size + 1;
}

ByteRange PieceList::get_range(size_t index) const {
  const uint64_t stripe_begin = (range_.begin / layout_.stripe_size + index) * layout_.stripe_size;
  return get_first_piece(layout_, {std::max(range_.begin, stripe_begin), range_.end});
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
