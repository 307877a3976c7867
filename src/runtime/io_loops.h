#pragma once

#include "runtime/future.h"
#include "runtime/loop_group.h"

namespace ldfs {

// Moves a busy main loop's system calls, checksums and copies to the other loops of its group. Use
// it on the main loop. A handover adds two thread wakeups to a call, so the work stays on the main
// loop while few calls run at once. journal/client-io-loops.md has the measurements.
class IoLoops {
 public:
  static constexpr size_t kMainLoop = 0;

  // Counts as a running call while it exists.
  class Call {
   public:
    // With null, all work runs on the calling thread.
    explicit Call(IoLoops* loops);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

    // Runs `function`, which reads `byte_count` bytes, on any loop. It does not run after the task
    // has been destroyed.
    Task<> run_work(size_t byte_count, absl::FunctionRef<void()> function) const;

   private:
    IoLoops* loops_;
  };

  explicit IoLoops(LoopGroup& group, size_t min_call_count = 8)
      : group_(group),
        clock_(group.get_runtime(kMainLoop).clock),
        min_call_count_(min_call_count),
        end_batch_(clock_, [this] { batch_size_ = 0; }) {}

  LoopGroup& get_group() { return group_; }

  // Whether work should go to the other loops.
  bool is_active() const { return clock_.now() < busy_until_; }

  // The index of the loop that reads the requests of the clients of this process.
  size_t get_input_loop() const { return std::min<size_t>(1, group_.size() - 1); }
  // Returns the index of a loop for a socket.
  size_t assign_socket();
  // Runs `callback` on any loop, possibly inside this call.
  void post_work(Callback callback);
  // Blocks until the work of earlier iterations has run.
  void wait_for_work();

 private:
  // The loops from 1 to this index serve descriptors, and the others take work, if there are any.
  size_t get_last_descriptor_loop() const { return (group_.size() + 1) / 2; }
  size_t assign_work();

  LoopGroup& group_;
  Clock& clock_;
  size_t min_call_count_;
  size_t call_count_ = 0;
  TimePoint busy_until_ = TimePoint::min();
  size_t socket_count_ = 0;
  size_t batch_count_ = 0;
  size_t batch_size_ = 0;
  DeferredCall end_batch_;
};

}  // namespace ldfs
