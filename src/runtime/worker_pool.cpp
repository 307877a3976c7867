#include "runtime/worker_pool.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "common/log.h"

namespace ldfs {
namespace {

constexpr Duration kRetryInterval = 100ms;

}  // namespace

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Worker& worker : workers_) sem_post(&worker.wakeup);
  for (Worker& worker : workers_) worker.thread.join();
  if (Worker worker; workers_.empty()) run_jobs(worker);
}

void WorkerPool::submit(Callback job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const bool needs_thread = jobs_.size() > idle_workers_.size() + (is_wakeup_pending_ ? 1 : 0);
  unlock_and_wake(std::move(lock));
  if (needs_thread && workers_.size() < max_thread_count_) try_start_thread();
}

void WorkerPool::start_thread() {
  Worker& worker = workers_.emplace_back();
  absl::Cleanup remove_worker = [this] { workers_.pop_back(); };
  worker.thread = std::thread([this, &worker] { run_jobs(worker); });
  std::move(remove_worker).Cancel();
}

void WorkerPool::try_start_thread() {
  try {
    start_thread();
  } catch (const std::system_error& error) {
    if (!std::exchange(has_logged_failure_, true))
      log_warning("cannot start a thread, so jobs wait: {}; check `ulimit -u`", error.what());
    // The running jobs may be waiting for a queued one.
    if (retry_timer_.is_pending()) return;
    retry_timer_.start(kRetryInterval, [this] {
      if (const std::lock_guard lock(mutex_); jobs_.empty()) return;
      if (workers_.size() < max_thread_count_) try_start_thread();
    });
  }
}

void WorkerPool::unlock_and_wake(std::unique_lock<std::mutex> lock) {
  if (jobs_.empty() || idle_workers_.empty() || is_wakeup_pending_) return;
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  is_wakeup_pending_ = true;
  lock.unlock();
  sem_post(&worker.wakeup);
}

void WorkerPool::run_jobs(Worker& worker) {
  while (true) {
    std::unique_lock lock(mutex_);
    while (jobs_.empty()) {
      if (is_stopping_) return;
      idle_workers_.push_back(&worker);
      lock.unlock();
      TEMP_FAILURE_RETRY(sem_wait(&worker.wakeup));
      lock.lock();
      is_wakeup_pending_ = false;
    }
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    unlock_and_wake(std::move(lock));
    job();
  }
}

}  // namespace ldfs
