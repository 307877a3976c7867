#pragma once

#include <semaphore.h>

#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/future.h"

namespace ldfs {

// Runs blocking calls for one event loop on threads that start on demand. Jobs start in submission
// order. The destructor waits for all of them. While the process may start no more threads, jobs
// wait for the existing ones.
//
// Waking a thread can cost as much as a job. So one wakeup is pending at a time, the woken worker
// wakes the next, and the most recently active one, whose core may still be polling, goes first.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, size_t max_thread_count)
      : loop_(loop), max_thread_count_(max_thread_count) {}
  ~WorkerPool();

  // Starts a thread in advance, so that jobs run even if no other can be started later. Throws
  // std::system_error on failure.
  void start_thread();
  void submit(Callback job);

  // Returns the result of `function`, which runs even if the task is cancelled meanwhile and so
  // must own what it uses.
  template <typename Function, typename Result = std::invoke_result_t<Function&>>
  Task<Result> run(Function function) {
    const Future<Result> future(loop_.get_runtime().clock);
    submit([&loop = loop_, future = future, function = std::move(function)]() mutable {
      loop.submit([future = std::move(future), result = function()]() mutable {
        future.set_value(std::move(result));
      });
    });
    co_return co_await future;
  }

 private:
  struct Worker {
    Worker() { sem_init(&wakeup, 0, 0); }
    Worker(const Worker&) = delete;
    Worker& operator=(const Worker&) = delete;
    ~Worker() { sem_destroy(&wakeup); }

    std::thread thread;
    // A wakeup takes two system calls. glibc's condition variable adds one for the mutex and waits
    // for earlier waiters, and std::binary_semaphore spins.
    sem_t wakeup{};
  };

  void try_start_thread();
  // Releases `lock`, and wakes a worker if one is needed.
  void unlock_and_wake(std::unique_lock<std::mutex> lock);
  void run_jobs(Worker& worker);

  EventLoop& loop_;
  size_t max_thread_count_;
  std::deque<Worker> workers_;
  Timer retry_timer_{loop_.get_runtime().clock};
  bool has_logged_failure_ = false;
  std::mutex mutex_;  // Guards the members below.
  std::deque<Callback> jobs_;
  std::vector<Worker*> idle_workers_;  // The most recently active one is last.
  bool is_wakeup_pending_ = false;
  bool is_stopping_ = false;
};

}  // namespace ldfs
