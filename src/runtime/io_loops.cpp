#include "runtime/io_loops.h"

#include <absl/cleanup/cleanup.h>

#include <mutex>

namespace ldfs {
namespace {

// The work of one iteration shares a wakeup, up to this many callbacks.
constexpr size_t kMaxBatchSize = 16;
constexpr size_t kMinWorkBytes = 16 * kKiB;
constexpr Duration kBusyDuration = 100ms;

}  // namespace

size_t IoLoops::assign_socket() {
  const size_t last_index = get_last_descriptor_loop();
  // In a small group, the input loop takes sockets too.
  return last_index - socket_count_++ % (last_index > 2 ? last_index - 1 : last_index);
}

size_t IoLoops::assign_work() {
  if (batch_size_++ % kMaxBatchSize == 0) ++batch_count_;
  end_batch_.schedule();
  const size_t last_index = group_.size() - 1;
  const size_t loop_count = std::max<size_t>(last_index - get_last_descriptor_loop(), 1);
  return last_index - batch_count_ % loop_count;
}

void IoLoops::post_work(Callback callback) {
  if (is_active()) {
    group_.send(kMainLoop, assign_work(), std::move(callback));
  } else {
    callback();
  }
}

void IoLoops::wait_for_work() {
  for (size_t index = 1; index < group_.size(); ++index) group_.run_and_wait(index, [] {});
}

IoLoops::Call::Call(IoLoops* loops) : loops_(loops) {
  if (loops && ++loops->call_count_ >= loops->min_call_count_ && loops->group_.size() > 1) {
    loops->busy_until_ = loops->clock_.now() + kBusyDuration;
  }
}

IoLoops::Call::~Call() {
  if (loops_) --loops_->call_count_;
}

Task<> IoLoops::Call::run_work(size_t byte_count, absl::FunctionRef<void()> function) const {
  if (!loops_ || !loops_->is_active() || byte_count < kMinWorkBytes) {
    function();
    co_return;
  }
  struct Job {
    Future<bool> completion;
    std::mutex mutex;
    bool is_cancelled = false;  // Guarded by `mutex`.
  };
  const auto job = std::make_shared<Job>(Future<bool>(loops_->clock_));
  const absl::Cleanup cancel_job = [&job] {
    const std::lock_guard lock(job->mutex);
    job->is_cancelled = true;
  };
  const size_t index = loops_->assign_work();
  loops_->group_.send(kMainLoop, index, [&group = loops_->group_, index, job, function] {
    const std::lock_guard lock(job->mutex);
    if (job->is_cancelled) return;
    function();
    group.send(index, kMainLoop, [job] { job->completion.set_value(true); });
  });
  co_await job->completion;
}

}  // namespace ldfs
