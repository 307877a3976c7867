// Some waits of the mount can form a cycle with a lock of the kernel, which only their timeout
// ends.
#pragma once

#include "common/log.h"
#include "runtime/future.h"

namespace ldfs {

// Call it after the wait for `operation`. Logs a warning if that has lasted until `deadline`.
inline void log_deadlock_timeout(Clock& clock, TimePoint deadline, const char* operation) {
  if (clock.now() >= deadline) log_warning("{} timed out, possibly in a deadlock", operation);
}

// As run_with_timeout(), with that warning.
template <typename T>
Task<T> run_with_deadlock_timeout(Clock& clock, const char* operation, Task<T> task,
                                  Duration timeout, std::type_identity_t<T> timeout_result) {
  const TimePoint deadline = clock.now() + timeout;
  T result = co_await run_with_timeout(clock, std::move(task), timeout, std::move(timeout_result));
  log_deadlock_timeout(clock, deadline, operation);
  co_return result;
}

}  // namespace ldfs
