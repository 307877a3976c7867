#include "storage/log/log_zeroer.h"

#include "common/probe.h"

namespace ldfs::storage {
namespace {

constexpr uint64_t kMaxFillBytes = 512 * kKiB;
constexpr uint64_t kMaxMeanBatchBytes = 64 * kKiB;
// Writes start at this size and double while they are fast, so they never stall a slow disk.
constexpr uint64_t kFirstWriteBytes = 32 * kKiB;
constexpr Duration kMaxFastWriteDuration = 4ms;
// The zeros double the bytes written, so they may occupy the disk for only 1/8 of the time.
constexpr int kMinIntervalPerWriteDuration = 8;

}  // namespace

LogZeroer::LogZeroer(StoreContext& context, Callback on_finish)
    : context_(context),
      on_finish_(std::move(on_finish)),
      fill_bytes_(
          context.disk.is_in_memory()
              ? 0
              : std::min(kMaxFillBytes, round_down_to_block(context.limits.segment_bytes / 4))),
      window_start_time_(context.clock.now()),
      next_write_bytes_(std::min(kFirstWriteBytes, fill_bytes_)) {}

void LogZeroer::handle_batch(SegmentId segment, uint64_t batch_bytes) {
  if (fill_bytes_ == 0) return;
  update_rate(batch_bytes);
  if (!is_enabled_ || !write_.empty()) return;
  const Segment& state = context_.segments.get_segment(segment);
  if (write_end_ > SegmentPosition{segment, state.written_bytes + (fill_bytes_ / 2)}) return;
  // The gap takes the batches that follow while the zeros are being written.
  const SegmentPosition begin = std::max(
      write_end_,
      SegmentPosition{segment, round_up_to_block(state.written_bytes + (fill_bytes_ / 4))});
  const uint64_t size = std::min(next_write_bytes_, subtract_saturating(state.size, begin.offset));
  if (size > 0) write_.spawn(write_zeros(begin, size));
}

bool LogZeroer::is_blocking(SegmentId segment, uint64_t size) const {
  return !write_.empty() && segment == write_begin_.segment &&
         context_.segments.get_segment(segment).written_bytes + size > write_begin_.offset;
}

void LogZeroer::update_rate(uint64_t batch_bytes) {
  ++window_batch_count_;
  window_bytes_ += batch_bytes;
  if (window_bytes_ < fill_bytes_) return;
  const TimePoint now = context_.clock.now();
  is_enabled_ = window_bytes_ <= window_batch_count_ * std::min(kMaxMeanBatchBytes, fill_bytes_) &&
                now - window_start_time_ >= kMinIntervalPerWriteDuration * write_duration_;
  write_duration_ -= write_duration_ / 32;  // So that one slow write is forgotten.
  window_start_time_ = now;
  window_bytes_ = window_batch_count_ = 0;
}

Task<> LogZeroer::write_zeros(SegmentPosition position, uint64_t size) {
  hit_probe<"storage.log_zeroed_ahead">();
  write_begin_ = position;
  write_end_ = {position.segment, position.offset + size};
  Buffer zeros = Buffer::allocate(kBlockSize);
  std::ranges::fill(zeros.span(), 0);
  const TimePoint start_time = context_.clock.now();
  context_.segments.add_write_pin(position.segment);
  // A failure stops the whole store.
  (co_await context_.files.write(position.segment, position.offset,
                                 std::vector(size / kBlockSize, zeros)))
      .IgnoreError();
  context_.segments.remove_write_pin(position.segment);
  write_duration_ = context_.clock.now() - start_time;
  if (write_duration_ <= kMaxFastWriteDuration) {
    next_write_bytes_ = std::min(2 * next_write_bytes_, fill_bytes_);
  } else {
    write_duration_ *= static_cast<int64_t>(fill_bytes_ / next_write_bytes_);
    next_write_bytes_ = std::min(kFirstWriteBytes, fill_bytes_);
    is_enabled_ = false;
  }
  on_finish_();
}

}  // namespace ldfs::storage
