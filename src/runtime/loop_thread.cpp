#include "runtime/loop_thread.h"

#include "common/buffer_pool.h"

namespace ldfs {

LoopThread::LoopThread(EventLoop& loop, std::string name)
    : loop_(loop), thread_([this, name = std::move(name)] {
        pthread_setname_np(pthread_self(), name.c_str());
        run_loop();
      }) {}

LoopThread::~LoopThread() {
  set_state(State::kExiting);
  loop_.stop();
  thread_.join();
}

void LoopThread::suspend() {
  set_state(State::kSuspending);
  loop_.stop();
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return state_ == State::kSuspended; });
}

void LoopThread::resume() { set_state(State::kRunning); }

void LoopThread::set_state(State state) {
  const std::lock_guard lock(mutex_);
  state_ = state;
  state_changed_.notify_all();
}

void LoopThread::run_loop() {
  const ThreadBlockCache block_cache;
  while (true) {
    loop_.run();
    std::unique_lock lock(mutex_);
    if (state_ == State::kSuspending) state_ = State::kSuspended;
    state_changed_.notify_all();
    state_changed_.wait(lock, [this] { return state_ != State::kSuspended; });
    if (state_ == State::kExiting) return;
  }
}

}  // namespace ldfs
