#include "fuse/request_sequencer.h"

#include <linux/fuse.h>

#include <algorithm>
#include <utility>

namespace ldfs {

void RequestSequencer::start_read(size_t reader_index) {
  const std::lock_guard lock(mutex_);
  start_ticks_[reader_index] = ++tick_;
}

bool RequestSequencer::finish_read(size_t reader_index, Buffer request) {
  const std::lock_guard lock(mutex_);
  start_ticks_[reader_index] = kNoRead;
  if (!request.empty()) {
    fuse_in_header header{};
    request.view().copy(reinterpret_cast<char*>(&header), sizeof(header));
    pending_requests_.insert(
        std::ranges::upper_bound(pending_requests_, header.unique, {}, &PendingRequest::number),
        {header.unique, ++tick_, std::move(request)});
  }
  const uint64_t min_start_tick = std::ranges::min(start_ticks_);
  auto end = pending_requests_.end();
  while (end != pending_requests_.begin() && std::prev(end)->end_tick > min_start_tick) --end;
  if (end == pending_requests_.begin()) return false;
  for (auto next = pending_requests_.begin(); next != end; ++next)
    ready_requests_.push_back(std::move(next->bytes));
  pending_requests_.erase(pending_requests_.begin(), end);
  return true;
}

std::vector<Buffer> RequestSequencer::take_ready_requests() {
  const std::lock_guard lock(mutex_);
  return std::exchange(ready_requests_, {});
}

}  // namespace ldfs
