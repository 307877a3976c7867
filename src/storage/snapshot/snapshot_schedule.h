#pragma once

#include "runtime/future.h"

namespace ldfs::storage {

// Decides when snapshots start, and tracks which are durable. Generations count snapshots.
class SnapshotSchedule {
 public:
  SnapshotSchedule(Clock& clock, Duration interval, uint64_t durable_generation);

  // Notes a mutation, so that a snapshot starts within the interval.
  void mark_dirty();
  // Starts a snapshot as soon as the one in progress, if any, has ended.
  void request_snapshot();
  // Waits until the mutations so far are in a durable snapshot, or until stop().
  Task<> flush_mutations();

  // The generation that will include a mutation made now.
  uint64_t get_next_generation() const { return started_generation_ + 1; }
  uint64_t get_durable_generation() const { return durable_generation_; }
  bool is_in_progress() const { return durable_generation_ < started_generation_; }

  // For the task that writes snapshots.
  Task<> wait_for_request();
  uint64_t start_generation();
  void finish_generation();
  void stop();

 private:
  Duration interval_;
  uint64_t started_generation_;
  uint64_t durable_generation_;
  bool is_dirty_ = false;
  bool is_requested_ = false;
  bool is_stopped_ = false;
  Timer timer_;
  Condition changed_;
};

}  // namespace ldfs::storage
