#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/future.h"

namespace ldfs {

// Runs blocking calls for one event loop on threads that start on demand. Jobs start in submission
// order. The destructor waits for all of them.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, size_t max_thread_count)
      : loop_(loop), max_thread_count_(max_thread_count) {}
  ~WorkerPool();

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
  void run_jobs();

  EventLoop& loop_;
  size_t max_thread_count_;
  std::vector<std::thread> threads_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable job_available_;
  std::deque<Callback> jobs_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace ldfs
