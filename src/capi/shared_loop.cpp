#include "capi/shared_loop.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>

namespace ldfs {
namespace {

thread_local TimePoint last_start_time;

}  // namespace

Status start_library_thread(std::thread& thread, Callback run) {
  // The thread inherits this mask, so signals stay with the application's threads.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  try {
    thread = std::thread(std::move(run));
  } catch (const std::system_error& error) {
    return make_error(EAGAIN, "cannot create a thread: {}", error.what());
  }
  return OkStatus();
}

SharedLoop::~SharedLoop() {
  if (!background_thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  background_needed_.notify_one();
  loop_.submit([] {});
  background_thread_.join();
}

// Posted and submitted callbacks run after a poll, so a job never starts on a connection whose
// reset arrived while no thread drove the loop.
Callback SharedLoop::make_starter(Job& job) {
  return [this, &job, submitter_id = std::this_thread::get_id()] {
    tasks_.spawn(execute_job(job));
    if (std::this_thread::get_id() == submitter_id)
      last_start_time = std::chrono::steady_clock::now();
  };
}

TimePoint SharedLoop::get_last_start_time() { return last_start_time; }

Task<> SharedLoop::execute_job(Job& job) {
  co_await job.make_task_();
  const std::lock_guard lock(mutex_);
  if (job.is_in_background_) --background_job_count_;
  job.is_complete_ = true;
  job.state_changed_.notify_one();
}

void SharedLoop::run_job(Job& job) {
  const ThreadCancellationGuard guard;
  std::unique_lock lock(mutex_);
  if (has_driver_) {
    loop_.submit(make_starter(job));
  } else {
    loop_.get_runtime().clock.post(make_starter(job));
  }
  drive_until_complete(job, lock);
}

Status SharedLoop::start_job(Job& job) {
  const ThreadCancellationGuard guard;
  const std::lock_guard lock(mutex_);
  if (!background_thread_.joinable()) {
    LDFS_RETURN_IF_ERROR(
        start_library_thread(background_thread_, [this] { drive_background_jobs(); }));
  }
  job.is_in_background_ = true;
  ++background_job_count_;
  loop_.submit(make_starter(job));
  wake_next_driver();
  return OkStatus();
}

void SharedLoop::wait_for_job(Job& job) {
  const ThreadCancellationGuard guard;
  std::unique_lock lock(mutex_);
  drive_until_complete(job, lock);
}

bool SharedLoop::is_complete(const Job& job) {
  const std::lock_guard lock(mutex_);
  return job.is_complete_;
}

void SharedLoop::drive_until_complete(Job& job, std::unique_lock<std::mutex>& lock) {
  awaited_jobs_.push_back(&job);
  job.state_changed_.wait(lock, [&] { return job.is_complete_ || !has_driver_; });
  std::erase(awaited_jobs_, &job);
  while (!job.is_complete_) drive_iteration(lock);
  wake_next_driver();
}

void SharedLoop::drive_iteration(std::unique_lock<std::mutex>& lock) {
  has_driver_ = true;
  lock.unlock();
  loop_.run_iteration();
  lock.lock();
  has_driver_ = false;
}

void SharedLoop::wake_next_driver() {
  if (has_driver_) return;
  if (!awaited_jobs_.empty()) {
    awaited_jobs_.back()->state_changed_.notify_one();
  } else if (background_job_count_ > 0) {
    background_needed_.notify_one();
  }
}

void SharedLoop::drive_background_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    background_needed_.wait(
        lock, [this] { return is_stopping_ || (background_job_count_ > 0 && !has_driver_); });
    if (is_stopping_) return;
    drive_iteration(lock);
    if (background_job_count_ == 0) wake_next_driver();
  }
}

}  // namespace ldfs
