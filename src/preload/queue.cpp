#include "preload/queue.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "preload/crc32c.h"
#include "preload/region_mapping.h"

namespace ldfs::preload {
namespace {

// The mount starts on these bytes while the process copies the next ones.
constexpr size_t kMaxUnsentLength = kSlotSize / 4;
// A full queue is refilled after this fraction of its transfers, which then share one wakeup.
constexpr size_t kRefillDivisor = 4;

// For each segment of a read. They follow the transfer's data.
struct Destination {
  MemoryCursor memory;
  size_t range_count = 0;
};

QueuedRange* get_table(char* slot, const Submission& submission) {
  return reinterpret_cast<QueuedRange*>(slot + submission.position);
}

char* get_data(char* slot, const Submission& submission) {
  return slot + submission.position + (submission.range_count * sizeof(QueuedRange));
}

// They end with the transfer's last page.
std::span<Destination> get_destinations(char* slot, const Submission& submission) {
  char* const end = slot + submission.position + (submission.page_count * kPageSize);
  return {reinterpret_cast<Destination*>(end) - submission.destination_count,
          submission.destination_count};
}

uint64_t count_bytes_below(uint64_t offset, uint64_t length, uint64_t end_offset) {
  return std::min(length, end_offset - std::min(offset, end_offset));
}

// For a write that uses most of the queue. Huge pages save its page faults, and a sixth of the
// mount's time, which pins each page for the socket. If the kernel refuses, the small pages work
// too.
void request_huge_pages(char* slot) {
  constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1.
  if (std::exchange(get_queue_control(slot).has_requested_huge_pages, true)) return;
  // The kernel collapses only ranges that have a page.
  for (size_t position = 0; position < kSlotSize; position += kHugePageSize) slot[position] = 0;
  const int saved_errno = errno;
  madvise(slot, kSlotSize, kCollapseAdvice);
  errno = saved_errno;
}

// Refuses a call before its first transfer, so that EFBIG leaves the file unchanged.
bool check_size_limit(std::span<const ListRange> ranges) {
  const auto is_too_large = [](const ListRange& range) {
    return range.length > 0 && range.offset + range.length >= kMaxFileSize;
  };
  if (std::ranges::none_of(ranges, is_too_large)) return true;
  errno = EFBIG;
  return false;
}

}  // namespace

bool lock_owner_mutex(QueueControl& control) {
  ++control.owner_number;
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  return pthread_mutex_init(&control.owner_mutex, &attributes) == 0 &&
         pthread_mutex_lock(&control.owner_mutex) == 0;
}

void Queue::unlock_owner_mutex() {
  if (std::exchange(is_locked_, false)) pthread_mutex_unlock(&get_control().owner_mutex);
}

void Queue::abandon_call() {
  if (step_.kind == CallKind::kConcurrent) {
    QueueMessage message{step_};
    message.step.starts_call = 0;
    message.step.submitted.reset();
    message.step.min_completion_count = UINT32_MAX;
    if (ioctl(descriptor_, kRunQueue, &message) == 0) running_.reset();
  }
  unlock_owner_mutex();
}

ssize_t Queue::run_call() {
  const CallCursor start = cursor_;
  if (!run_transfers()) return -1;
  if (step_.kind == CallKind::kConcurrent && end_offset_ < kMaxFileSize && !reread_end(start))
    return -1;
  return static_cast<ssize_t>(byte_count_);
}

// Concurrent transfers run at different times, so the lowest end that one has found may be no size
// of the file that has the others' bytes. Only the stripes before it are complete.
bool Queue::reread_end(CallCursor start) {
  const uint64_t stripe_offset = end_offset_ - (end_offset_ % stripe_size_);
  byte_count_ = 0;
  for (cursor_ = start; !cursor_.is_at_end();) {
    const auto [offset, length] = cursor_.get_part(stripe_size_);
    if (offset >= stripe_offset) break;
    cursor_.skip_bytes(length);
    byte_count_ += length;
  }
  step_.kind = CallKind::kSequential;
  step_.is_last_submission = 0;
  end_offset_ = kMaxFileSize;
  return run_sequentially(/*is_ascending=*/true);
}

// The client needs a checksum for each part. It orders the two pieces of one range of up to a
// stripe, so such a range stays whole.
uint64_t Queue::choose_single_stripe_size() const {
  const uint32_t stripe_size = get_control().layout.stripe_size;
  const bool should_cut = is_write() && step_.is_append == 0 && has_layout() &&
                          (ranges_.size() > 1 || ranges_.front().length > stripe_size);
  return should_cut ? stripe_size : kNoStripeSize;
}

bool Queue::run_transfers() {
  if (cursor_.is_at_end()) return true;
  step_.starts_call = 1;
  stripe_size_ = choose_single_stripe_size();
  CallCursor rest = cursor_;
  const Segment segment = take_queue_segment(rest, stripe_size_);
  if (is_write() && (!rest.is_at_end() || segment.byte_count > kSlotSize / 2))
    request_huge_pages(slot_);
  if (rest.is_at_end()) {
    step_.kind = CallKind::kSingle;
    try_submit(segment);
    return run_step(1);
  }
  if (is_write() && !check_size_limit(ranges_)) return false;
  is_locked_ = step_.is_append == 0 && is_ascending(ranges_) && lock_owner_mutex(get_control());
  step_.kind = is_locked_ ? CallKind::kConcurrent : CallKind::kSequential;
  if (!has_layout() && !run_step(0)) return false;
  stripe_size_ = get_control().layout.stripe_size;
  return is_locked_ ? run_concurrently() : run_sequentially(ranges_.size() == 1);
}

bool Queue::run_sequentially(bool is_ascending) {
  // After a short transfer, the rest of an ascending call lies beyond the end of the file.
  while (!cursor_.is_at_end() && (!is_ascending || end_offset_ == kMaxFileSize)) {
    try_submit(take_queue_segment(cursor_, stripe_size_));
    if (!run_step(1)) return false;
  }
  return true;
}

const Segment* Queue::get_planned_transfer(GroupPlan& plan) {
  if (plan.get_transfer() == nullptr && !cursor_.is_at_end())
    plan.plan_transfers(cursor_, get_control().layout);
  const Segment* const first = plan.get_transfer();
  return first && first->start.get_part(stripe_size_).offset < end_offset_ ? first : nullptr;
}

bool Queue::run_concurrently() {
  auto& plan = *reinterpret_cast<GroupPlan*>(get_scratch(slot_));
  plan.clear();
  for (;;) {
    size_t unsent_length = 0;
    const Segment* next = get_planned_transfer(plan);
    for (; next && unsent_length < kMaxUnsentLength; next = get_planned_transfer(plan)) {
      const size_t byte_count = try_submit(*next);
      if (byte_count == 0) break;
      plan.remove_transfer();
      if (is_write()) unsent_length += byte_count;
    }
    size_t min_count = running_.count();
    if (min_count == 0) return true;
    if (next && unsent_length >= kMaxUnsentLength) {
      min_count = 0;
    } else if (next || !is_write()) {
      min_count = (min_count + kRefillDivisor - 1) / kRefillDivisor;
    }
    step_.is_last_submission = next == nullptr ? 1 : 0;
    if (!run_step(min_count)) return false;
  }
}

size_t Queue::try_submit(const Segment& first) {
  Submission submission;
  size_t byte_count = 0;
  for (const Segment* segment = &first; segment; segment = segment->get_next()) {
    submission.range_count += segment->range_count;
    byte_count += segment->byte_count;
    if (!is_write()) ++submission.destination_count;
  }
  const size_t size = (submission.range_count * sizeof(QueuedRange)) + byte_count +
                      (submission.destination_count * sizeof(Destination));
  submission.page_count = (size + kPageSize - 1) / kPageSize;
  if (running_.all() || running_range_count_ + submission.range_count > kMaxQueuedRanges) return 0;
  const std::optional<size_t> first_page = find_free_pages(submission.page_count);
  if (!first_page) return 0;
  submission.position = *first_page * kPageSize;
  mark_pages(submission, true);
  next_page_ = *first_page + submission.page_count;
  fill_transfer(submission, first);

  size_t index = 0;
  while (running_[index]) ++index;
  get_control().submissions[index] = submission;
  running_[index] = step_.submitted[index] = true;
  running_range_count_ += submission.range_count;
  return byte_count;
}

// Next fit, since transfers mostly complete in their order.
std::optional<size_t> Queue::find_free_pages(size_t count) const {
  if (running_.none()) return 0;
  for (const size_t start : {next_page_, size_t{0}}) {
    size_t free_count = 0;
    for (size_t page = start; page < kPageCount; ++page) {
      free_count = used_pages_[page] ? 0 : free_count + 1;
      if (free_count == count) return page + 1 - count;
    }
  }
  return std::nullopt;
}

void Queue::mark_pages(const Submission& submission, bool is_used) {
  const size_t first_page = submission.position / kPageSize;
  for (size_t page = first_page; page < first_page + submission.page_count; ++page)
    used_pages_[page] = is_used;
}

// The checksums take work from the mount's threads, which all processes of the node share. Each
// follows its copy, which has left the bytes in the cache.
void Queue::fill_transfer(Submission& submission, const Segment& first) {
  QueuedRange* row = get_table(slot_, submission);
  char* data = get_data(slot_, submission);
  Destination* destination = get_destinations(slot_, submission).data();
  const uint64_t file_stripe_size =
      has_layout() ? get_control().layout.stripe_size : kDefaultStripeSize;
  bool has_checksums = is_write() && step_.is_append == 0;
  for (const Segment* segment = &first; segment; segment = segment->get_next()) {
    CallCursor cursor = segment->start;
    if (!is_write()) *destination++ = {cursor.get_memory(), segment->range_count};
    for (const QueuedRange* const end = row + segment->range_count; row != end; ++row) {
      const auto [offset, length] = cursor.get_part(stripe_size_);
      *row = {offset, static_cast<uint32_t>(length)};
      if (is_write()) MemoryCursor(cursor.get_memory()).gather_bytes(data, length);
      // The client has no use for the checksum of a range in two stripes.
      if (submission.range_count == 1 && (offset % file_stripe_size) + length > file_stripe_size)
        has_checksums = false;
      if (has_checksums) {
        const std::optional<uint32_t> checksum = try_compute_crc32c({data, length});
        has_checksums = checksum.has_value();
        row->checksum = checksum.value_or(0);
      }
      cursor.skip_bytes(length);
      data += length;
    }
  }
  submission.has_checksums = has_checksums ? 1 : 0;
}

void Queue::finish_transfer(size_t index) {
  const Submission& submission = get_control().submissions[index];
  running_[index] = false;
  running_range_count_ -= submission.range_count;
  mark_pages(submission, false);
  const QueuedRange* row = get_table(slot_, submission);
  if (is_write()) {
    for (const QueuedRange& range : std::span(row, submission.range_count))
      byte_count_ += range.length;
    return;
  }
  const uint64_t end_offset = get_control().read_end_offsets[index];
  end_offset_ = std::min(end_offset_, end_offset);
  const char* data = get_data(slot_, submission);
  for (auto [memory, range_count] : get_destinations(slot_, submission)) {
    for (const QueuedRange* const end = row + range_count; row != end; data += row++->length) {
      const uint64_t count = count_bytes_below(row->offset, row->length, end_offset);
      memory.scatter_bytes(data, count);
      memory.skip_bytes(row->length - count);
      byte_count_ += count;
    }
  }
}

bool Queue::run_step(uint32_t min_completion_count) {
  step_.min_completion_count = min_completion_count;
  QueueMessage message{step_};
  step_.submitted.reset();
  step_.starts_call = 0;
  if (ioctl(descriptor_, kRunQueue, &message) != 0) {
    is_aborted_ = errno == ECONNABORTED;
    // The mount has cancelled all transfers, or has not got the new ones.
    running_ = errno == EINTR ? TransferSet() : running_ & ~message.step.submitted;
    return false;
  }
  const auto& [completed, error_number] = message.progress;
  if (error_number != 0) {
    running_.reset();
    errno = static_cast<int>(error_number);
    return false;
  }
  has_transferred_ |= running_.any();
  TransferSet remaining = completed & running_;
  for (size_t index = 0; remaining.any(); remaining[index++] = false) {
    if (remaining[index]) finish_transfer(index);
  }
  return true;
}

}  // namespace ldfs::preload
