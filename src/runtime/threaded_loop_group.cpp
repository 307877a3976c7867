#include "runtime/threaded_loop_group.h"

#include <sched.h>
#include <sys/epoll.h>

#include <future>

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
      Member& member = group->members_[index];
      member.thread.emplace(member.loop, fmt::format("loop-{}", index));
      member.thread_index = index;
    }
  } catch (const std::system_error& error) {
    return make_error(EAGAIN, "cannot create {} threads: {}", size - 1, error.what());
  }
  return group;
}

void ThreadedLoopGroup::stop() {
  if (is_stopped_) return;
  for (Member& member : members_) member.thread.reset();
  is_stopped_ = true;
  for (Member& member : members_) {
    member.watch.reset();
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

std::vector<size_t> ThreadedLoopGroup::list_loops(size_t thread_index) const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < size(); ++index) {
    if (members_[index].thread_index == thread_index) indexes.push_back(index);
  }
  return indexes;
}

size_t ThreadedLoopGroup::get_loop_count(size_t index) const {
  return std::ranges::count(members_, index, &Member::thread_index);
}

void ThreadedLoopGroup::merge_thread(size_t source, size_t target) {
  LDFS_CHECK(source != 0 && source != target && members_[target].thread_index == target,
             "source={} target={}", source, target);
  const std::vector<size_t> indexes = list_loops(source);
  split_thread(source);
  for (const size_t index : indexes) move_loop(index, target);
}

void ThreadedLoopGroup::move_loop(size_t index, size_t thread_index) {
  Member& member = members_[index];
  member.thread->suspend();
  run_and_wait(thread_index, [&] {
    auto run_loop = [this, &member, thread_index](uint32_t) {
      member.loop.run_ready_work();
      if (thread_index == 0 && main_thread_observer_) main_thread_observer_();
    };
    member.watch = get_loop(thread_index)
                       .watch_descriptor(member.loop.get_descriptor(), EPOLLIN, std::move(run_loop))
                       .value_or(nullptr);
    if (!member.watch) return;
    member.watch->raise_priority();
    member.loop.run_ready_work();
  });
  if (!member.watch) {
    member.thread->resume();
    return;
  }
  member.thread_index = thread_index;
}

void ThreadedLoopGroup::split_thread(size_t index) {
  std::vector<size_t> indexes = list_loops(index);
  std::erase(indexes, index);
  if (indexes.empty()) return;
  run_and_wait(index, [&] {
    for (const size_t moved_index : indexes) members_[moved_index].watch.reset();
  });
  for (const size_t moved_index : indexes) {
    members_[moved_index].thread_index = moved_index;
    members_[moved_index].thread->resume();
  }
}

void ThreadedLoopGroup::send(size_t source, size_t destination, Callback callback) {
  if (is_stopped_) return;
  Member& member = members_[source];
  member.outboxes[destination].push_back(std::move(callback));
  member.flush.schedule_flush();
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
  if (members_[destination].thread_index == 0) get_loop(destination).run_ready_work();
  completion.wait();
}

size_t get_core_count() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
  return std::max(std::thread::hardware_concurrency(), 1U);
}

}  // namespace ldfs
