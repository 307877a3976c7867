#pragma once

#include <pthread.h>

namespace ldfs {

// While it exists, a pthread_cancel() of the calling thread stays pending.
class ThreadCancellationGuard {
 public:
  ThreadCancellationGuard() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  ThreadCancellationGuard(const ThreadCancellationGuard&) = delete;
  ThreadCancellationGuard& operator=(const ThreadCancellationGuard&) = delete;
  ~ThreadCancellationGuard() { pthread_setcancelstate(previous_state_, nullptr); }

 private:
  int previous_state_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace ldfs
