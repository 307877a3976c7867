#include "fuse/call_batcher.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace ldfs {
namespace {

// Below this latency, one large request takes longer than several small ones in parallel.
constexpr Duration kMinLatency = 5ms;
// A batch of single writes waits for both pieces of the one that crosses a stripe's end. So it
// gains only if most of the latency is spent in queues: if that is this many times its minimum.
constexpr int kMinQueueingRatio = 3;
// Between two calls, a member is awaited only for this part of the latency and kSchedulingDelay,
// since it may have made its last call.
constexpr int kIdleTimeDivisor = 4;

}  // namespace

struct CallBatcher::Cohort {
  Cohort(CallBatcher& owner, const Capability& capability, bool is_write)
      : batcher(owner), origins(capability, is_write), timer(owner.clock_) {}
  Cohort(const Cohort&) = delete;
  Cohort& operator=(const Cohort&) = delete;
  ~Cohort() { batcher.cohorts_.erase(position); }

  void remove_member(Stream& stream) {
    std::erase(members, &stream);
    origins.remove_origin(stream.origin_);
    start_batches();
  }

  // Returns whether a call at `offset` is the next one of `stream`. The first such call of any
  // member sets the stride.
  bool advance_stream(Stream& stream, uint64_t offset) {
    if (!stride && offset >= stream.origin_.begin + origins.get_width())
      stride = offset - stream.origin_.begin;
    return stride && offset == stream.origin_.begin + (++stream.index_ * *stride);
  }

  void record_latency(Duration sample) {
    latency += (std::min(sample, batcher.max_latency_) - latency) / (latency == 0s ? 1 : 8);
    min_latency = std::min(min_latency, sample);
  }

  // Returns until when the waiting calls with `index` wait, unless other members arrive.
  TimePoint compute_start_time(uint64_t index) const {
    const Duration max_wait = kMaxWaitLatencies * latency;
    const Duration max_idle_time =
        std::min(max_wait, (latency / kIdleTimeDivisor) + kSchedulingDelay);
    TimePoint arrival_time = TimePoint::min();
    TimePoint deadline = TimePoint::max();
    for (const Stream* member : members) {
      if (member->state_ == Stream::State::kWaiting) {
        if (member->index_ == index) deadline = std::min(deadline, member->state_time_ + max_wait);
      } else if (member->index_ < index) {
        const bool is_idle = member->state_ == Stream::State::kIdle;
        arrival_time =
            std::max(arrival_time, member->state_time_ + (is_idle ? max_idle_time : max_wait));
      }
    }
    return std::min(arrival_time, deadline);
  }

  void start_batch(uint64_t index, TimePoint now) {
    const auto batch = std::make_shared<Batch>();
    const auto is_included = [&](const Stream* member) {
      return member->state_ == Stream::State::kWaiting && member->index_ == index;
    };
    batch->transfer_count = std::ranges::count_if(members, is_included);
    for (Stream* member : members) {
      if (!is_included(member)) continue;
      batch->byte_count += member->byte_count_;
      member->state_ = Stream::State::kRunning;
      member->state_time_ = now;
      std::exchange(member->batch_, {})->set_value(batch->transfer_count > 1 ? batch : nullptr);
    }
  }

  void start_batches() {
    for (;;) {
      uint64_t index = UINT64_MAX;
      for (const Stream* member : members) {
        if (member->state_ == Stream::State::kWaiting) index = std::min(index, member->index_);
      }
      if (index == UINT64_MAX) return timer.cancel();
      const TimePoint now = batcher.clock_.now();
      const TimePoint start_time = compute_start_time(index);
      if (start_time <= now) {
        start_batch(index, now);
        continue;
      }
      if (!timer.is_pending() || start_time < timer_time)
        timer.start((timer_time = start_time) - now, [this] { start_batches(); });
      return;
    }
  }

  CallBatcher& batcher;
  CohortIndex::iterator position;
  OriginSet origins;
  std::optional<uint64_t> stride;
  std::vector<Stream*> members;
  Duration latency{};  // A moving average, without the waits for a batch.
  Duration min_latency = Duration::max();
  Timer timer;
  TimePoint timer_time;
};

CallBatcher::Stream::~Stream() {
  if (cohort_) cohort_->remove_member(*this);
}

CallBatcher::Call::Call(CallBatcher& batcher, Stream& stream, const Capability& capability,
                        bool is_write, std::span<const IoRange> ranges)
    : clock_(batcher.clock_) {
  const uint64_t byte_count = count_batchable_bytes(capability.layout, is_write, ranges);
  if (byte_count == 0 || stream.state_ != Stream::State::kIdle) return;
  if (!stream.cohort_ || !stream.cohort_->advance_stream(stream, ranges.front().offset))
    batcher.join_cohort(stream, capability, is_write, ranges.front().get_range());
  stream_ = &stream;
  stream.state_ = Stream::State::kRunning;
  stream.state_time_ = clock_.now();
  stream.byte_count_ = byte_count;
  Cohort& cohort = *stream.cohort_;
  const bool is_list = ranges.size() > 1;
  // Two single ranges have a stride also if they are random.
  const bool has_stride = stream.index_ >= (is_list ? 1 : 2);
  const bool can_gain =
      cohort.latency >= kMinLatency &&
      (is_list || !is_write || cohort.latency / kMinQueueingRatio >= cohort.min_latency);
  should_wait_ = has_stride && can_gain && cohort.members.size() > 1;
  if (!should_wait_) cohort.start_batches();
}

CallBatcher::Call::~Call() {
  if (stream_ == nullptr) return;
  const TimePoint end_time = end_time_ ? *end_time_ : clock_.now();
  if (stream_->state_ == Stream::State::kRunning)
    stream_->cohort_->record_latency(end_time - stream_->state_time_);
  stream_->state_ = Stream::State::kIdle;
  stream_->state_time_ = end_time;
  stream_->batch_.reset();
  stream_->cohort_->start_batches();
}

Future<std::shared_ptr<Batch>> CallBatcher::Call::wait_for_batch() {
  const Future<std::shared_ptr<Batch>> batch = stream_->batch_.emplace(clock_);
  stream_->state_ = Stream::State::kWaiting;
  stream_->cohort_->start_batches();
  return batch;
}

void CallBatcher::join_cohort(Stream& stream, const Capability& capability, bool is_write,
                              ByteRange origin) {
  if (stream.cohort_) std::exchange(stream.cohort_, nullptr)->remove_member(stream);
  const auto make_key = [&](uint64_t offset) {
    return std::tuple(capability.layout.inode, is_write, offset);
  };
  const auto end = cohorts_.upper_bound(make_key(origin.begin + kMaxGroupRequestBytes));
  auto next =
      cohorts_.lower_bound(make_key(subtract_saturating(origin.end, kMaxGroupRequestBytes)));
  for (; next != end && !stream.cohort_; ++next) {
    std::shared_ptr<Cohort> cohort = next->second.lock();
    if (cohort->origins.can_add_origin(capability, is_write, origin,
                                       cohort->stride.value_or(UINT64_MAX)))
      stream.cohort_ = std::move(cohort);
  }
  if (!stream.cohort_) {
    stream.cohort_ = std::make_shared<Cohort>(*this, capability, is_write);
    stream.cohort_->position = cohorts_.emplace(make_key(origin.begin), stream.cohort_);
  }
  stream.origin_ = origin;
  stream.index_ = 0;
  stream.cohort_->origins.add_origin(origin);
  stream.cohort_->members.push_back(&stream);
}

}  // namespace ldfs
