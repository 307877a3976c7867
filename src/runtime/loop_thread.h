#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "runtime/event_loop.h"

namespace ldfs {

// A thread that runs an event loop, except while it is suspended. It does not exit meanwhile,
// because the kernel cancels the io_uring requests of a thread that exits.
class LoopThread {
 public:
  // Throws std::system_error if the thread cannot be created.
  LoopThread(EventLoop& loop, std::string name);
  // Ends the thread after the loop's current iteration.
  ~LoopThread();

  // Waits for the end of the loop's current iteration. Another thread may then run the loop.
  void suspend();
  void resume();

 private:
  enum class State : uint8_t { kRunning, kSuspending, kSuspended, kExiting };

  void set_state(State state);
  void run_loop();

  EventLoop& loop_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  State state_ = State::kRunning;  // Guarded by `mutex_`.
  std::thread thread_;
};

}  // namespace ldfs
