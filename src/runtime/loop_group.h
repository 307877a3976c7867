#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/runtime.h"

namespace ldfs {

// The event loops of one process, which share no state and communicate by callbacks. In production
// each has a thread; the simulator interleaves them. Loop 0 is the main loop.
class LoopGroup {
 public:
  virtual ~LoopGroup() = default;

  virtual size_t size() const = 0;
  // For use on loop `index` only.
  virtual Runtime get_runtime(size_t index) = 0;

  // Call it on loop `source`. Runs `callback` on loop `destination`, after the earlier callbacks
  // between these two and never inside this call. The callbacks of one iteration form one batch,
  // with at most one wakeup. A group that has stopped destroys the callback instead.
  virtual void send(size_t source, size_t destination, Callback callback) = 0;
  // Call it on the main loop, which it blocks until `function` has run on loop `destination`.
  virtual void run_and_wait(size_t destination, absl::FunctionRef<void()> function) = 0;
};

}  // namespace ldfs
