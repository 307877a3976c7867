#pragma once

#include <absl/cleanup/cleanup.h>

#include "runtime/future.h"
#include "runtime/loop_group.h"

namespace ldfs {

// Moves a busy main loop's system calls, checksums and copies to the other loops of its group. Use
// it on the main loop. A handover adds two thread wakeups to a call, so the work stays on the main
// loop while few calls run at once. journal/client-io-loops.md has the measurements.
class IoLoops {
 public:
  static constexpr size_t kMainLoop = 0;

  explicit IoLoops(LoopGroup& group, size_t min_call_count = 8)
      : group_(group),
        clock_(group.get_runtime(kMainLoop).clock),
        min_call_count_(min_call_count),
        end_batch_(clock_, [this] { batch_size_ = 0; }) {}

  LoopGroup& get_group() { return group_; }

  // A call counts as running while the result exists.
  [[nodiscard]] auto add_call() {
    if (++call_count_ >= min_call_count_) busy_until_ = clock_.now() + kBusyDuration;
    is_active_ =
        group_.size() > 1 && (call_count_ >= min_call_count_ || clock_.now() < busy_until_);
    return absl::Cleanup([this] { --call_count_; });
  }
  // Whether work should go to the other loops.
  bool is_active() const { return is_active_; }

  // Returns the index of a loop for a descriptor.
  size_t assign_descriptor();
  // Runs `callback` on any loop, possibly inside this call.
  void post_work(Callback callback);
  // As post_work(), and waits for `function`. It does not run after the task has been destroyed.
  Task<> run_work(absl::FunctionRef<void()> function);

 private:
  static constexpr Duration kBusyDuration = 100ms;

  // The loops from 1 to this index serve descriptors, and the others take work, if there are any.
  size_t get_last_descriptor_loop() const { return (group_.size() + 1) / 2; }
  size_t assign_work();

  LoopGroup& group_;
  Clock& clock_;
  size_t min_call_count_;
  size_t call_count_ = 0;
  TimePoint busy_until_ = TimePoint::min();
  bool is_active_ = false;
  size_t descriptor_count_ = 0;
  size_t batch_count_ = 0;
  size_t batch_size_ = 0;
  DeferredCall end_batch_;
};

}  // namespace ldfs
