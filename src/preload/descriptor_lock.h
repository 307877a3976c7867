#pragma once

#include <atomic>
#include <cstdint>
#include <cstdio>

#include "preload/jump_guard.h"

namespace ldfs::preload {

// Keeps a descriptor on one file description during a call of several system calls. Such calls
// share the lock, and close() and dup2() wait for them.
//
// It is safe in signal handlers and after fork() or vfork(). A thread waits neither for itself, nor
// for another process, nor for longer than a timeout, so a holder must still expect a replacement.
class DescriptorLock {
 public:
  enum class Mode : uint8_t { kUse, kReplace };

  DescriptorLock() = default;
  DescriptorLock(const DescriptorLock&) = delete;
  DescriptorLock& operator=(const DescriptorLock&) = delete;

  // These two leave errno alone. The caller needs a JumpGuard.
  void acquire_lock(int descriptor, Mode mode);
  void abandon_call();  // Releases the lock, if it is held.

 private:
  void publish_entry();

  std::atomic<uint64_t>* entry_ = nullptr;  // In the process's table.
  uint64_t value_ = 0;
};

// As fileno(), but leaves errno alone.
int get_stream_descriptor(FILE* stream);

// If a signal handler has interrupted the calling thread's call on `descriptor`, moves that call to
// a duplicate, since the handler cannot wait for it. Leaves errno alone. It is defined with Slot.
void move_interrupted_call(int descriptor);

// Returns the result of `function`, which replaces `descriptor`.
auto replace_descriptor(int descriptor, auto function) {
  DescriptorLock lock;
  const JumpGuard guard(lock);
  lock.acquire_lock(descriptor, DescriptorLock::Mode::kReplace);
  move_interrupted_call(descriptor);
  const auto result = function();
  lock.abandon_call();
  return result;
}

// For a close, which cannot hold the lock: the kernel frees the number before it waits for a flush.
inline void wait_for_calls(int descriptor) {
  replace_descriptor(descriptor, [] { return 0; });
}
// The same for the descriptors from `first` to `last`.
void wait_for_calls_in_range(unsigned first, unsigned last);

}  // namespace ldfs::preload
