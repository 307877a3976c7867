#pragma once

#include <absl/functional/any_invocable.h>

#include <condition_variable>
#include <mutex>
#include <vector>

namespace ldfs::cli {

// Runs jobs, which may add others, on several threads. The newest job is first, so that a traversal
// is depth-first and has few directories open.
class JobStack {
 public:
  using Job = absl::AnyInvocable<void()>;

  // Thread-safe.
  void add_job(Job job);
  // Returns when all jobs have run and have been destroyed.
  void run_jobs(size_t thread_count);

 private:
  void run_thread();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Job> jobs_;
  size_t running_count_ = 0;
};

}  // namespace ldfs::cli
