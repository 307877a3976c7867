#include "preload/window.h"

#include <cerrno>
#include <cstring>

#include "common/types.h"

namespace ldfs::preload {
namespace {

// A transfer ends at the first stripe boundary after this length, so that pieces stay atomic, and
// the window's transfers can fill it.
constexpr uint64_t kMinTransferLength = kSlotSize / kMaxWindowTransfers;
constexpr uint32_t kMaxRangesPerTransfer = kMaxTransferRanges / 4;
// The mount starts on these bytes while the process copies the next ones.
constexpr size_t kMaxUnsentLength = kSlotSize / 4;
// A full window is refilled after this fraction of its transfers, which then share one wakeup.
constexpr size_t kRefillDivisor = 4;

static_assert(kMinTransferLength + kMaxStripeSize + kMaxRangesPerTransfer * sizeof(ListRange) <=
              kWindowSize);

bool lock_robustly(pthread_mutex_t& mutex) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  return pthread_mutex_init(&mutex, &attributes) == 0 && pthread_mutex_lock(&mutex) == 0;
}

}  // namespace

size_t Window::Extent::get_page_count() const {
  return (range_count * sizeof(ListRange) + byte_count + kPageSize - 1) / kPageSize;
}

bool Window::is_suitable(std::span<const ListRange> ranges) {
  uint64_t end = 0;
  for (const auto& [offset, length] : ranges) {
    if (offset < end || offset >= kMaxFileSize) return false;
    end = offset + length;
  }
  return end < kMaxFileSize;
}

Window::Window(const std::atomic<int>& descriptor, const WindowStep& step, char* slot,
               std::span<const ListRange> ranges, MemoryCursor memory)
    : descriptor_(descriptor),
      step_(step),
      slot_(slot),
      is_locked_(lock_robustly(get_window_control(slot).owner_mutex)),
      cursor_{ranges},
      memory_(memory) {}

Window::~Window() {
  if (is_locked_) pthread_mutex_unlock(&get_window_control(slot_).owner_mutex);
}

void Window::abandon_call() {
  WindowMessage message{step_};
  message.step.started.reset();
  message.step.min_finished_count = UINT64_MAX;
  ioctl(descriptor_, kAdvanceWindow, &message);
  pthread_mutex_unlock(&get_window_control(slot_).owner_mutex);
}

ssize_t Window::run_call() {
  if (!advance()) return -1;  // This gets the stripe size.
  while (has_more_ranges() || running_.any()) {
    const bool has_room = add_transfers();
    const size_t running_count = running_.count();
    if (has_more_ranges() && has_room) {
      step_.min_finished_count = 0;
    } else if (has_more_ranges() || step_.operation == Operation::kRead) {
      step_.min_finished_count = (running_count + kRefillDivisor - 1) / kRefillDivisor;
    } else {
      step_.min_finished_count = running_count;
    }
    if (!advance()) return -1;
  }
  return static_cast<ssize_t>(std::min(short_position_, cursor_.stream_position));
}

bool Window::has_more_ranges() const {
  return !cursor_.ranges.empty() && short_position_ == UINT64_MAX;
}

template <typename Visitor>
Window::Extent Window::take_ranges(RangeCursor& cursor, Visitor visit) const {
  Extent extent;
  uint64_t end = 0;
  while (!cursor.ranges.empty() && extent.range_count < kMaxRangesPerTransfer) {
    const ListRange& range = cursor.ranges.front();
    const uint64_t offset = range.offset + cursor.consumed_length;
    const uint64_t remaining_length = range.length - cursor.consumed_length;
    if (extent.byte_count < kMinTransferLength) {
      const uint64_t length = std::min(remaining_length, kMinTransferLength - extent.byte_count);
      // The end of the stripe that has the last of those bytes.
      end = ((offset + std::max<uint64_t>(length, 1) - 1) / stripe_size_ + 1) * stripe_size_;
    } else if (offset >= end) {
      break;
    }
    const uint64_t length = std::min(remaining_length, end - offset);
    visit(ListRange{offset, length});
    ++extent.range_count;
    extent.byte_count += length;
    cursor.consumed_length += length;
    if (length < remaining_length) break;
    cursor.ranges = cursor.ranges.subspan(1);
    cursor.consumed_length = 0;
  }
  cursor.stream_position += extent.byte_count;
  return extent;
}

// Next fit, since transfers mostly finish in their order.
std::optional<size_t> Window::find_free_pages(size_t count) const {
  for (const size_t start : {next_page_, size_t{0}}) {
    size_t free_count = 0;
    for (size_t page = start; page < kPageCount; ++page) {
      free_count = used_pages_[page] ? 0 : free_count + 1;
      if (free_count == count) return page + 1 - count;
    }
  }
  return std::nullopt;
}

void Window::mark_pages(const RunningTransfer& transfer, bool is_used) {
  const size_t end = transfer.first_page + transfer.extent.get_page_count();
  for (size_t page = transfer.first_page; page < end; ++page) used_pages_[page] = is_used;
}

bool Window::add_transfers() {
  for (size_t unsent_length = 0; has_more_ranges() && !running_.all();) {
    RangeCursor cursor = cursor_;
    const Extent extent = take_ranges(cursor, [](ListRange /*range*/) {});
    const std::optional<size_t> first_page = find_free_pages(extent.get_page_count());
    if (!first_page || running_range_count_ + extent.range_count > kMaxTransferRanges) break;
    if (unsent_length >= kMaxUnsentLength) return true;
    add_transfer(*first_page, extent);
    if (step_.operation == Operation::kWrite) unsent_length += extent.byte_count;
  }
  return false;
}

void Window::add_transfer(size_t first_page, Extent extent) {
  size_t index = 0;
  while (running_[index]) ++index;
  running_[index] = step_.started[index] = true;
  running_range_count_ += extent.range_count;
  transfers_[index] = {memory_, cursor_.stream_position, extent, static_cast<uint32_t>(first_page)};
  mark_pages(transfers_[index], true);
  next_page_ = first_page + extent.get_page_count();

  const auto position = static_cast<uint32_t>(first_page * kPageSize);
  get_window_control(slot_).transfers[index] = {position, extent.range_count};
  char* output = slot_ + position;
  take_ranges(cursor_, [&](ListRange range) {
    output = static_cast<char*>(mempcpy(output, &range, sizeof(range)));
  });
  if (step_.operation == Operation::kWrite) {
    memory_.gather_bytes(output, extent.byte_count);
  } else {
    memory_.skip_bytes(extent.byte_count);
  }
}

void Window::finish_transfer(size_t index) {
  RunningTransfer& transfer = transfers_[index];
  const auto [range_count, byte_count] = transfer.extent;
  running_[index] = false;
  running_range_count_ -= range_count;
  mark_pages(transfer, false);
  if (step_.operation == Operation::kWrite) return;
  // The ranges are ascending, so the bytes that were read are a prefix.
  const char* const table = slot_ + transfer.first_page * kPageSize;
  uint64_t read_count = 0;
  for (const ListRange& range : std::span(reinterpret_cast<const ListRange*>(table), range_count)) {
    read_count += range.length;
  }
  read_count = std::min<uint64_t>(read_count, byte_count);
  transfer.memory.scatter_bytes(table + range_count * sizeof(ListRange), read_count);
  if (read_count < byte_count) {
    short_position_ = std::min(short_position_, transfer.stream_position + read_count);
  }
}

bool Window::advance() {
  WindowMessage message{step_};
  step_.started.reset();
  if (ioctl(descriptor_, kAdvanceWindow, &message) != 0) {
    if (errno == EINTR) running_.reset();
    return false;
  }
  const WindowProgress& progress = message.progress;
  if (progress.error_number != 0) {
    running_.reset();
    errno = progress.error_number;
    return false;
  }
  stripe_size_ = progress.stripe_size;
  for (size_t index = 0; index < kMaxWindowTransfers; ++index) {
    if (progress.finished[index] && running_[index]) finish_transfer(index);
  }
  return true;
}

}  // namespace ldfs::preload
