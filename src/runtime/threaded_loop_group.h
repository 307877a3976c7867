#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/loop_group.h"
#include "runtime/loop_thread.h"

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

  // Thread `index` initially runs loop `index`. Call the next four functions on the main loop.

  // The number of loops that thread `index` runs. If there are any, its own is among them.
  size_t get_loop_count(size_t index) const;
  // Moves the loops of thread `source`, which is not 0, to thread `target`. Both must run loops. A
  // loop that the kernel refuses to watch stays on its own thread.
  void merge_thread(size_t source, size_t target);
  // Returns each loop of thread `index` to its own thread.
  void split_thread(size_t index);
  // `observer` runs whenever the main thread has run another loop. It must not call this group.
  void set_main_thread_observer(Callback observer) { main_thread_observer_ = std::move(observer); }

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
    std::optional<LoopThread> thread;  // The main loop has none.
    size_t thread_index = 0;           // Of the thread that runs `loop`. For the main thread only.
    std::unique_ptr<Watch> watch;      // On that thread's own loop, if it is another.
  };

  ThreadedLoopGroup() = default;
  void flush_outboxes(Member& source);
  std::vector<size_t> list_loops(size_t thread_index) const;
  void move_loop(size_t index, size_t thread_index);

  std::vector<std::unique_ptr<EventLoop>> thread_loops_;
  std::deque<Member> members_;
  Callback main_thread_observer_;
  bool is_stopped_ = false;
};

// The number of cores on which this process may run.
size_t get_core_count();

}  // namespace ldfs
