#pragma once

#include <deque>
#include <memory>

#include "runtime/future.h"

namespace ldfs {

// A counting semaphore that serves its waiters in arrival order.
class Semaphore {
 public:
  // Holds units until the last copy is reset or destroyed. It may outlive the semaphore.
  using Permit = std::shared_ptr<void>;

  Semaphore(Clock& clock, uint64_t capacity);

  // `unit_count` must not exceed the capacity.
  Task<Permit> acquire(uint64_t unit_count);

 private:
  struct Waiter {
    uint64_t unit_count = 0;
    std::weak_ptr<Future<Permit>> future;  // Expired if the waiter was cancelled.
  };
  struct State {
    uint64_t available_count = 0;
    std::deque<Waiter> waiters;
  };

  static Permit take_units(const std::shared_ptr<State>& state, uint64_t unit_count);
  static void release_units(const std::shared_ptr<State>& state, uint64_t unit_count);

  Clock& clock_;
  std::shared_ptr<State> state_;
};

}  // namespace ldfs
