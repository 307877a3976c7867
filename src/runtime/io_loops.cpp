#include "runtime/io_loops.h"

#include <mutex>

namespace ldfs {
namespace {

// The work of one iteration shares a wakeup, up to this many callbacks.
constexpr size_t kMaxBatchSize = 16;

}  // namespace

size_t IoLoops::assign_descriptor() {
  return group_.size() == 1 ? kMainLoop : 1 + descriptor_count_++ % get_last_descriptor_loop();
}

size_t IoLoops::assign_work() {
  if (batch_size_++ % kMaxBatchSize == 0) ++batch_count_;
  end_batch_.schedule();
  const size_t last_index = group_.size() - 1;
  const size_t loop_count = std::max<size_t>(last_index - get_last_descriptor_loop(), 1);
  return last_index - batch_count_ % loop_count;
}

void IoLoops::post_work(Callback callback) {
  if (is_active_) {
    group_.send(kMainLoop, assign_work(), std::move(callback));
  } else {
    callback();
  }
}

Task<> IoLoops::run_work(absl::FunctionRef<void()> function) {
  if (!is_active_) {
    function();
    co_return;
  }
  struct Job {
    Future<bool> completion;
    std::mutex mutex;
    bool is_cancelled = false;  // Guarded by `mutex`.
  };
  const auto job = std::make_shared<Job>(Future<bool>(clock_));
  const absl::Cleanup cancel_job = [&job] {
    const std::lock_guard lock(job->mutex);
    job->is_cancelled = true;
  };
  const size_t index = assign_work();
  group_.send(kMainLoop, index, [&group = group_, index, job, function] {
    const std::lock_guard lock(job->mutex);
    if (job->is_cancelled) return;
    function();
    group.send(index, kMainLoop, [job] { job->completion.set_value(true); });
  });
  co_await job->completion;
}

}  // namespace ldfs
