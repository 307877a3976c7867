#include "runtime/worker_pool.h"

namespace ldfs {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_available_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void WorkerPool::submit(Callback job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const bool needs_thread = jobs_.size() > idle_thread_count_;
  lock.unlock();
  job_available_.notify_one();
  if (needs_thread && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] { run_jobs(); });
  }
}

void WorkerPool::run_jobs() {
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    job_available_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (jobs_.empty()) return;
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace ldfs
