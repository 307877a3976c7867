#include "storage/snapshot/snapshot_schedule.h"

namespace ldfs::storage {

SnapshotSchedule::SnapshotSchedule(Clock& clock, Duration interval, uint64_t durable_generation)
    : interval_(interval),
      started_generation_(durable_generation),
      durable_generation_(durable_generation),
      timer_(clock),
      changed_(clock) {}

void SnapshotSchedule::mark_dirty() {
  if (!std::exchange(is_dirty_, true)) timer_.start(interval_, [this] { request_snapshot(); });
}

void SnapshotSchedule::request_snapshot() {
  is_dirty_ = true;
  if (!std::exchange(is_requested_, true)) changed_.notify_all();
}

Task<> SnapshotSchedule::flush_mutations() {
  const uint64_t generation = is_dirty_ ? get_next_generation() : started_generation_;
  if (is_dirty_) request_snapshot();
  while (durable_generation_ < generation && !is_stopped_) co_await changed_.wait();
}

Task<> SnapshotSchedule::wait_for_request() {
  while (!is_requested_) co_await changed_.wait();
}

uint64_t SnapshotSchedule::start_generation() {
  is_dirty_ = false;
  is_requested_ = false;
  timer_.cancel();
  return ++started_generation_;
}

void SnapshotSchedule::finish_generation() {
  durable_generation_ = started_generation_;
  changed_.notify_all();
}

void SnapshotSchedule::stop() {
  is_stopped_ = true;
  changed_.notify_all();
}

}  // namespace ldfs::storage
