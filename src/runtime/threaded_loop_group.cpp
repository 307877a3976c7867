#include "runtime/threaded_loop_group.h"

#include <sched.h>

#include <future>

#include "common/buffer_pool.h"

namespace ldfs {

ThreadedLoopGroup::Member::Member(ThreadedLoopGroup& group, EventLoop& event_loop,
                                  size_t group_size)
    : loop(event_loop),
      outboxes(group_size),
      flush(loop.get_runtime().clock, [this, &group] { group.flush_outboxes(*this); }) {}

StatusOr<std::unique_ptr<ThreadedLoopGroup>> ThreadedLoopGroup::create(EventLoop& main_loop,
                                                                       size_t size) {
  std::unique_ptr<ThreadedLoopGroup> group(new ThreadedLoopGroup());
  group->members_.emplace_back(*group, main_loop, size);
  while (group->size() < size) {
    StatusOr<std::unique_ptr<EventLoop>> loop = EventLoop::create();
    if (!loop.ok()) return loop.status();
    group->members_.emplace_back(*group, **loop, size);
    group->thread_loops_.push_back(*std::move(loop));
  }
  try {
    for (size_t index = 1; index < size; ++index) {
      group->threads_.emplace_back([index, &loop = group->get_loop(index)] {
        pthread_setname_np(pthread_self(), fmt::format("loop-{}", index).c_str());
        const ThreadBlockCache block_cache;
        loop.run();
      });
    }
  } catch (const std::system_error& error) {
    return make_error(EAGAIN, "cannot create {} threads: {}", size - 1, error.what());
  }
  return group;
}

void ThreadedLoopGroup::stop() {
  if (is_stopped_) return;
  for (const auto& loop : thread_loops_) loop->stop();
  for (std::thread& thread : threads_) thread.join();
  is_stopped_ = true;
  for (Member& member : members_) {
    member.outboxes.clear();
    member.loop.discard_submissions();
  }
}

Duration ThreadedLoopGroup::get_longest_iteration() const {
  Duration longest{};
  for (const Member& member : members_)
    longest = std::max(longest, member.loop.get_longest_iteration());
  return longest;
}

void ThreadedLoopGroup::send(size_t source, size_t destination, Callback callback) {
  if (is_stopped_) return;
  Member& member = members_[source];
  member.outboxes[destination].push_back(std::move(callback));
  member.flush.schedule();
}

void ThreadedLoopGroup::flush_outboxes(Member& source) {
  for (size_t index = 0; index < source.outboxes.size(); ++index) {
    if (source.outboxes[index].empty()) continue;
    auto run_batch = [batch = std::exchange(source.outboxes[index], {})]() mutable {
      for (Callback& callback : batch) std::exchange(callback, nullptr)();
    };
    if (&members_[index] == &source) {
      run_batch();
    } else {
      get_loop(index).submit(std::move(run_batch));
    }
  }
}

void ThreadedLoopGroup::run_and_wait(size_t destination, absl::FunctionRef<void()> function) {
  if (destination == 0) {
    function();
    return;
  }
  std::packaged_task<void()> task(function);
  const std::future<void> completion = task.get_future();
  get_loop(destination).submit(std::move(task));
  completion.wait();
}

size_t get_core_count() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
  return std::max(std::thread::hardware_concurrency(), 1U);
}

}  // namespace ldfs
