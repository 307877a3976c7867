#include "storage/checkpoint_schedule.h"

namespace ldfs::storage {

CheckpointSchedule::CheckpointSchedule(Clock& clock, Duration interval, uint64_t durable_generation)
    : interval_(interval),
      started_generation_(durable_generation),
      durable_generation_(durable_generation),
      timer_(clock),
      changed_(clock) {}

void CheckpointSchedule::mark_dirty() {
  if (!std::exchange(is_dirty_, true)) timer_.start(interval_, [this] { request_checkpoint(); });
}

void CheckpointSchedule::request_checkpoint() {
  is_dirty_ = true;
  if (!std::exchange(is_requested_, true)) changed_.notify_all();
}

Task<> CheckpointSchedule::flush_mutations() {
  const uint64_t generation = is_dirty_ ? get_next_generation() : started_generation_;
  if (is_dirty_) request_checkpoint();
  while (durable_generation_ < generation && !is_stopped_) co_await changed_.wait();
}

Task<> CheckpointSchedule::wait_for_request() {
  while (!is_requested_) co_await changed_.wait();
}

uint64_t CheckpointSchedule::start_generation() {
  is_dirty_ = false;
  is_requested_ = false;
  timer_.cancel();
  return ++started_generation_;
}

void CheckpointSchedule::finish_generation() {
  durable_generation_ = started_generation_;
  changed_.notify_all();
}

void CheckpointSchedule::stop() {
  is_stopped_ = true;
  changed_.notify_all();
}

}  // namespace ldfs::storage
