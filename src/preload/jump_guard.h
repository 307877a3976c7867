#pragma once

#include <pthread.h>

#include <csignal>

// glibc exports these, but no longer declares them. Its longjmp() runs the routines of the buffers
// in the frames that it leaves.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void _pthread_cleanup_push(_pthread_cleanup_buffer* buffer, void (*routine)(void*),
                                      void* argument) noexcept;
extern "C" void _pthread_cleanup_pop(_pthread_cleanup_buffer* buffer, int execute) noexcept;
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace ldfs::preload {

// Calls `object.abandon_call()` if a signal handler leaves this scope with longjmp(), which runs no
// destructor.
class JumpGuard {
 public:
  template <typename Object>
  explicit JumpGuard(Object& object) {
    _pthread_cleanup_push(
        &buffer_, [](void* pointer) { static_cast<Object*>(pointer)->abandon_call(); }, &object);
  }
  JumpGuard(const JumpGuard&) = delete;
  JumpGuard& operator=(const JumpGuard&) = delete;
  ~JumpGuard() { _pthread_cleanup_pop(&buffer_, /*execute=*/0); }

 private:
  _pthread_cleanup_buffer buffer_{};
};

// For brief system calls whose result a JumpGuard needs, or that no handler may separate.
void run_without_handlers(auto function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  function();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace ldfs::preload
