#pragma once

#include <deque>
#include <thread>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/loop_group.h"

namespace ldfs {

class ThreadedLoopGroup final : public LoopGroup {
 public:
  // Starts `size` - 1 threads. The caller runs `main_loop`.
  static StatusOr<std::unique_ptr<ThreadedLoopGroup>> create(EventLoop& main_loop, size_t size);
  ~ThreadedLoopGroup() override { stop(); }

  // Joins the threads and destroys the undelivered callbacks. Call it on the main thread, outside
  // of the main loop; that thread may then destroy the objects of all loops.
  void stop();

  EventLoop& get_loop(size_t index) { return members_[index].loop; }
  // The maximum of EventLoop::get_longest_iteration().
  Duration get_longest_iteration() const;

  size_t size() const override { return members_.size(); }
  Runtime get_runtime(size_t index) override { return get_loop(index).get_runtime(); }
  void send(size_t source, size_t destination, Callback callback) override;
  void run_and_wait(size_t destination, absl::FunctionRef<void()> function) override;

 private:
  struct Member {
    Member(ThreadedLoopGroup& group, EventLoop& event_loop, size_t group_size);

    EventLoop& loop;
    std::vector<std::vector<Callback>> outboxes;  // By destination.
    DeferredCall flush;
  };

  ThreadedLoopGroup() = default;
  void flush_outboxes(Member& source);

  std::vector<std::unique_ptr<EventLoop>> thread_loops_;
  std::deque<Member> members_;
  std::vector<std::thread> threads_;
  bool is_stopped_ = false;
};

// The number of cores on which this process may run.
size_t get_core_count();

}  // namespace ldfs
