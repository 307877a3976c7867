#pragma once

#include <atomic>
#include <mutex>
#include <utility>

#include "agent/agent_file.h"

namespace ldfs {

// Decides whether the parts of a call of several requests may go on. After a failure the call is
// lost, so its other parts stop too.
class CallLiveness {
 public:
  // Thread-safe, unlike the other functions.
  bool is_alive() const {
    const std::lock_guard lock(mutex_);
    return !has_failed_ && (!is_waiting_caller_alive_ || is_waiting_caller_alive_());
  }

  bool has_waiting_caller() const { return is_waiting_caller_alive_ != nullptr; }
  // `is_alive` is that of the waiting request, or null between two requests.
  void set_waiting_caller(LivenessCheck is_alive) {
    const std::lock_guard lock(mutex_);
    is_waiting_caller_alive_ = std::move(is_alive);
  }
  void set_failed(bool has_failed) { has_failed_ = has_failed; }

 private:
  mutable std::mutex mutex_;
  LivenessCheck is_waiting_caller_alive_;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace ldfs
