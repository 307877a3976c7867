#pragma once

#include <deque>

#include "runtime/loop_group.h"
#include "simulator/simulated_process.h"

namespace ldfs {

// The loops share the runtime of `process`. The seed decides how long each queue between two loops
// holds a batch, and so how the loops interleave.
class SimulatedLoopGroup final : public LoopGroup {
 public:
  SimulatedLoopGroup(SimulatedProcess& process, size_t size, Duration max_delay)
      : process_(process), size_(size), max_delay_(max_delay) {
    while (queues_.size() < size * size) queues_.emplace_back(process.get_clock());
  }

  // As ThreadedLoopGroup::stop().
  void stop() {
    is_stopped_ = true;
    queues_.clear();
  }

  size_t size() const override { return size_; }
  Runtime get_runtime(size_t /*index*/) override { return process_.get_runtime(); }
  void run_and_wait(size_t /*destination*/, absl::FunctionRef<void()> function) override {
    function();
  }

  void send(size_t source, size_t destination, Callback callback) override {
    if (is_stopped_) return;
    Queue& queue = queues_[(source * size_) + destination];
    queue.batch.push_back(std::move(callback));
    if (queue.timer.is_pending()) return;
    queue.timer.start(source == destination ? 0ns : draw_delay(), [&queue] {
      for (Callback& queued : std::exchange(queue.batch, {})) std::exchange(queued, nullptr)();
    });
  }

 private:
  struct Queue {
    explicit Queue(Clock& clock) : timer(clock) {}

    Timer timer;
    std::vector<Callback> batch;
  };

  // Mostly a wakeup, and sometimes a thread that the kernel has preempted.
  Duration draw_delay() {
    SeededRandom& random = process_.get_random();
    return random.draw_duration(0ns, random.draw_bool(0.05) ? max_delay_ : max_delay_ / 50);
  }

  SimulatedProcess& process_;
  size_t size_;
  Duration max_delay_;
  bool is_stopped_ = false;
  std::deque<Queue> queues_;
};

}  // namespace ldfs
