#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/thread_cancellation.h"
#include "runtime/event_loop.h"

namespace ldfs {

// Starts `thread` with all signals blocked. Fails with EAGAIN.
Status start_library_thread(std::thread& thread, Callback run);

// Runs tasks for any number of threads on one event loop. A waiting thread drives the loop itself
// unless another one does, so a single-threaded caller never switches threads. A background thread
// exists only once a job has been started without waiting.
class SharedLoop {
 public:
  // Must stay alive until it is complete.
  class Job {
   public:
    // `make_task` runs on the thread that drives the loop.
    explicit Job(absl::AnyInvocable<Task<>()> make_task) : make_task_(std::move(make_task)) {}

   private:
    friend class SharedLoop;

    absl::AnyInvocable<Task<>()> make_task_;
    std::condition_variable state_changed_;
    bool is_in_background_ = false;
    bool is_complete_ = false;
  };

  explicit SharedLoop(EventLoop& loop) : loop_(loop) {}
  // Cancels the incomplete jobs.
  ~SharedLoop();

  // These are no cancellation points: the loop would lose its driver, and `job` would dangle.
  void run_job(Job& job);
  // Fails with EAGAIN if no thread can be created.
  Status start_job(Job& job);
  void wait_for_job(Job& job);
  bool is_complete(const Job& job);
  // When the last job that this thread has both submitted and started first waited or completed.
  // For `ldfs check record`.
  static TimePoint get_last_start_time();

  // Returns the result of the task that `make_task` returns.
  template <typename MakeTask>
  auto run_task(MakeTask make_task) {
    std::optional<decltype(make_task().await_resume())> result;
    Job job([&] { return store_result(make_task(), result); });
    run_job(job);
    return *std::move(result);
  }

 private:
  template <typename T>
  static Task<> store_result(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  Callback make_starter(Job& job);
  Task<> execute_job(Job& job);
  void drive_until_complete(Job& job, std::unique_lock<std::mutex>& lock);
  void drive_iteration(std::unique_lock<std::mutex>& lock);
  void wake_next_driver();
  void drive_background_jobs();

  EventLoop& loop_;
  TaskGroup tasks_;  // Belongs to the driving thread, as the loop does.

  std::mutex mutex_;  // Guards the members below, and the state of the jobs.
  bool has_driver_ = false;
  bool is_stopping_ = false;
  std::vector<Job*> awaited_jobs_;
  size_t background_job_count_ = 0;
  std::condition_variable background_needed_;
  std::thread background_thread_;
};

}  // namespace ldfs
