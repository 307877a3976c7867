// The production runtime: an epoll loop with TCP sockets, CLOCK_BOOTTIME and kernel randomness.
#pragma once

#include <functional>
#include <memory>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace ldfs {

class PageSender;
class Resolver;

// Watches a descriptor until it is destroyed, which its handler may do. Destroy it before closing
// the descriptor.
class Watch {
 public:
  virtual ~Watch() = default;

  virtual void set_events(uint32_t events) = 0;
  // Polls the descriptor in every iteration, however many other descriptors are ready.
  virtual void raise_priority() = 0;
};

// One thread at a time uses a loop, except where noted. It outlives everything created from it.
// An iteration runs I/O handlers, then submitted callbacks, timers, posted callbacks and flushes.
class EventLoop {
 public:
  // Gets the ready epoll events.
  using WatchHandler = absl::AnyInvocable<void(uint32_t)>;
  using Submitter = std::function<void(Callback)>;

  // Fails if the process is out of descriptors.
  static StatusOr<std::unique_ptr<EventLoop>> create();
  virtual ~EventLoop() = default;

  virtual Runtime get_runtime() = 0;
  virtual Resolver& get_resolver() = 0;

  // Runs until stop(), and may then be called again. Not reentrant.
  virtual void run() = 0;
  // Blocks if no event or callback is ready.
  virtual void run_iteration() = 0;
  // Runs one iteration without blocking, for a thread that also runs other loops. Call it once, and
  // then whenever get_descriptor() is readable.
  virtual void run_ready_work() = 0;
  virtual int get_descriptor() const = 0;
  // Thread-safe. Ends the current run(), or else the next one, after its current iteration.
  virtual void stop() = 0;

  // Runs the loop until `task` completes, regardless of stop().
  template <typename T>
  T run_task(Task<T> task) {
    TaskResult<T> result;
    TaskGroup group;
    group.spawn(store_result_and_stop(std::move(task), result));
    do {
      run();
    } while (!group.empty());
    return result.take_result();
  }

  // Thread-safe. Runs `callback` on the loop's thread, in submission order.
  virtual void submit(Callback callback) = 0;
  // Returns a submit() for threads that may outlive the loop. It then drops the callback.
  virtual Submitter get_submitter() = 0;
  // Destroys the submitted callbacks that have not run.
  virtual void discard_submissions() = 0;

  // Thread-safe. The duration of the longest iteration so far, without its wait for events.
  virtual Duration get_longest_iteration() const = 0;
  // Thread-safe. The sum of these durations.
  virtual Duration get_busy_time() const = 0;

  // Level-triggered. `events` is a mask such as EPOLLIN; EPOLLERR and EPOLLHUP are always reported.
  virtual StatusOr<std::unique_ptr<Watch>> watch_descriptor(int descriptor, uint32_t events,
                                                            WatchHandler handler) = 0;

  // The loop's streams then use `sender`, which outlives them, instead of that of their thread.
  void set_page_sender(PageSender* sender) { page_sender_ = sender; }
  PageSender* get_page_sender() const { return page_sender_; }

 private:
  template <typename T>
  Task<> store_result_and_stop(Task<T> task, TaskResult<T>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      result.return_value(co_await task);
    }
    stop();
  }

  PageSender* page_sender_ = nullptr;
};

}  // namespace ldfs
