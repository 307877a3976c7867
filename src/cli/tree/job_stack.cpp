#include "cli/tree/job_stack.h"

#include <system_error>
#include <thread>

namespace ldfs::cli {

void JobStack::add_job(Job job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  changed_.notify_one();
}

void JobStack::run_jobs(size_t thread_count) {
  std::vector<std::jthread> threads;
  try {
    while (threads.size() + 1 < thread_count) threads.emplace_back([this] { run_thread(); });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads suffice.
  }
  run_thread();
}

void JobStack::run_thread() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return !jobs_.empty() || running_count_ == 0; });
    if (jobs_.empty()) break;
    Job job = std::move(jobs_.back());
    jobs_.pop_back();
    ++running_count_;
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    --running_count_;
  }
  changed_.notify_all();
}

}  // namespace ldfs::cli
