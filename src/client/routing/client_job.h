#pragma once

#include <deque>

#include "client/data/grant_queue.h"
#include "client/data/read_scheduler.h"

namespace ldfs {

// The requests of one job in one session.
class ClientJob {
 public:
  ClientJob(Clock& clock, ServerPool& pool, Router& router, JobId id)
      : clock_(clock), pool_(pool), job_{id}, read_scheduler_(router) {}

  ReadScheduler& get_read_scheduler() { return read_scheduler_; }
  GrantQueue& get_grant_queue(ServerId server, bool is_read) {
    update_wait_balance();
    for (size_t index = grant_queues_.size(); index / 2 <= server; ++index)
      grant_queues_.emplace_back(clock_, pool_, job_, index / 2, index % 2 == 1);
    return grant_queues_[(2 * server) + (is_read ? 1 : 0)];
  }
  const std::deque<GrantQueue>& get_grant_queues() const { return grant_queues_; }
  void handle_disconnect(ServerId server) {
    for (size_t index = size_t{2} * server; index / 2 == server && index < grant_queues_.size();
         ++index)
      grant_queues_[index].handle_disconnect();
  }

  // Whether the job is idle, and no reply can still refer to this object.
  bool has_ended() const {
    return clock_.now() > update_time_ + kIdleTimeout &&
           std::ranges::all_of(grant_queues_, &GrantQueue::is_idle);
  }

  // These two enclose each attempt that needs no grant. The first returns
  // Capability::is_job_blocked.
  bool start_attempt() {
    update_wait_balance();
    ++attempt_count_;
    return wait_balance_ >= kMaxWaitBalance / 2;
  }
  void finish_attempt() {
    update_wait_balance();
    --attempt_count_;
  }

 private:
  static constexpr Duration kMaxWaitBalance = 200ms;
  static constexpr Duration kIdleTimeout = 10s;

  void update_wait_balance() {
    const TimePoint now = clock_.now();
    const Duration step = now - std::exchange(update_time_, now);
    wait_balance_ = std::clamp<Duration>(wait_balance_ + (attempt_count_ > 0 ? step : -step), 0s,
                                         kMaxWaitBalance);
  }

  Clock& clock_;
  ServerPool& pool_;
  GrantedJob job_;
  std::deque<GrantQueue> grant_queues_;  // For each server, of writes and of reads.
  ReadScheduler read_scheduler_;
  size_t attempt_count_ = 0;
  Duration wait_balance_{};  // The recent time with such attempts in flight, minus that without.
  TimePoint update_time_;
};

}  // namespace ldfs
