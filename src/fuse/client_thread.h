#pragma once

#include <absl/base/dynamic_annotations.h>
#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "runtime/worker_pool.h"

namespace ldfs {

// A thread of the mount process for calls that may wait for this mount itself.
//
// It has its own descriptor table without /dev/fuse. So if the process is killed during such a
// call, the kernel still ends the connection, and the call with it. That table is a copy: create
// the thread before any connection, and pass it no descriptor.
class ClientThread {
 public:
  // `device` is the descriptor of /dev/fuse.
  ClientThread(EventLoop& loop, int device);

  pid_t get_thread_id() const { return thread_id_; }
  // As those of WorkerPool.
  void submit(auto function) { pool_.submit(wrap_function(std::move(function))); }
  auto run(auto function) { return pool_.run(wrap_function(std::move(function))); }

 private:
  static auto wrap_function(auto function) {
    return [function = std::move(function)]() mutable {
      // ThreadSanitizer assumes one descriptor table, so it takes equal numbers for a data race.
      ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_BEGIN();
      const absl::Cleanup resume_checks = [] { ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_END(); };
      return function();
    };
  }

  std::atomic<pid_t> thread_id_ = -1;
  WorkerPool pool_;
};

}  // namespace ldfs
