#include "fuse/transfer_batcher.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

namespace ldfs {

struct TransferBatcher::Cohort {
  struct Waiter {
    TimePoint arrival_time;
    uint64_t byte_count = 0;
    Future<std::shared_ptr<Batch>> batch;
  };

  Cohort(const TransferBatcher& batcher, const Capability& capability, bool is_write)
      : clock(batcher.clock_),
        max_latency(batcher.max_latency_),
        stripe_size(capability.layout.stripe_size),
        origins(capability, is_write),
        starting(clock, [this] { start_batches(); }),
        timer(clock) {}
  Cohort(const Cohort&) = delete;
  Cohort& operator=(const Cohort&) = delete;
  ~Cohort() { release_waiters(UINT64_MAX); }

  void release_waiters(uint64_t max_offset) {
    while (!waiters.empty() && waiters.begin()->first <= max_offset) {
      const uint64_t offset = waiters.begin()->first;
      const auto end = waiters.upper_bound(
          std::min(max_offset, offset - (offset % stripe_size) + stripe_size - 1));
      const auto batch = std::make_shared<Batch>();
      batch->transfer_count = std::distance(waiters.begin(), end);
      for (auto next = waiters.begin(); next != end; next = waiters.erase(next)) {
        batch->byte_count += next->second.byte_count;
        next->second.batch.set_value(batch->transfer_count > 1 ? batch : nullptr);
      }
    }
  }

  void start_batches() {
    const Duration max_wait = (kMaxWaitLatencies * latency) + kSchedulingDelay;
    const TimePoint expired_time = clock.now() - max_wait;
    uint64_t max_offset = UINT64_MAX;
    TimePoint oldest_time = clock.now();
    for (const Stream* member : members) {
      if (member->activity_time_ <= expired_time) continue;
      max_offset = std::min(max_offset, member->offset_ + kMaxGroupRequestBytes);
      oldest_time = std::min(oldest_time, member->activity_time_);
    }
    for (const auto& [offset, waiter] : waiters) {
      if (waiter.arrival_time <= expired_time) max_offset = std::max(max_offset, offset);
    }
    release_waiters(max_offset);
    if (waiters.empty()) return timer.cancel();
    for (const auto& [offset, waiter] : waiters)
      oldest_time = std::min(oldest_time, waiter.arrival_time);
    timer.start(oldest_time - expired_time, [this] { start_batches(); });
  }

  Clock& clock;
  Duration max_latency;
  uint64_t stripe_size;
  OriginSet origins;
  std::vector<Stream*> members;
  std::multimap<uint64_t, Waiter> waiters;  // By the offset of the first range.
  Duration latency{};                       // A moving average.
  DeferredCall starting;
  Timer timer;
};

void TransferBatcher::Stream::record_latency(Duration latency) {
  if (!cohort_) return;
  activity_time_ = cohort_->clock.now();
  cohort_->latency += (std::min(latency, cohort_->max_latency) - cohort_->latency) /
                      (cohort_->latency == 0s ? 1 : 64);
}

void TransferBatcher::Stream::leave_cohort() {
  const std::shared_ptr<Cohort> cohort = std::exchange(cohort_, nullptr);
  if (!cohort) return;
  std::erase(cohort->members, this);
  cohort->origins.remove_origin(origin_);
  cohort->starting.schedule();
}

std::optional<Future<std::shared_ptr<Batch>>> TransferBatcher::add_transfer(
    Stream& stream, const Capability& capability, bool is_write, std::span<const IoRange> ranges) {
  const uint64_t byte_count = count_batchable_bytes(capability.layout, is_write, ranges);
  if (byte_count == 0) return std::nullopt;
  const ByteRange first_range = ranges.front().get_range();
  if (first_range.begin < stream.offset_) stream.leave_cohort();
  if (!stream.cohort_) {
    // Such a call has long requests of its own.
    if (byte_count > kMaxGroupRequestBytes / 2) return std::nullopt;
    join_cohort(stream, capability, is_write, first_range);
  }
  stream.offset_ = first_range.begin;
  stream.activity_time_ = clock_.now();
  Cohort& cohort = *stream.cohort_;
  Future<std::shared_ptr<Batch>> batch(clock_);
  cohort.waiters.emplace(first_range.begin, Cohort::Waiter{clock_.now(), byte_count, batch});
  cohort.starting.schedule();
  return batch;
}

void TransferBatcher::join_cohort(Stream& stream, const Capability& capability, bool is_write,
                                  ByteRange origin) {
  cohorts_.remove_if([](const std::weak_ptr<Cohort>& cohort) { return cohort.expired(); });
  const auto found = std::ranges::find_if(cohorts_, [&](const std::weak_ptr<Cohort>& cohort) {
    return cohort.lock()->origins.can_add_origin(capability, is_write, origin);
  });
  const bool is_new = found == cohorts_.end();
  stream.cohort_ = is_new ? std::make_shared<Cohort>(*this, capability, is_write) : found->lock();
  if (is_new) cohorts_.push_back(stream.cohort_);
  stream.origin_ = origin;
  stream.cohort_->origins.add_origin(origin);
  stream.cohort_->members.push_back(&stream);
}

}  // namespace ldfs
