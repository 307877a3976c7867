#include "fuse/io_threads.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <coroutine>
#include <utility>

namespace ldfs {
namespace {

constexpr size_t kMainLoop = 0;
// If no further request arrives, the task of an early reply continues after at most this time.
constexpr Duration kMaxFinishDelay = 10ms;

}  // namespace

// It belongs to its I/O thread from start_job() to publish_jobs(), except for `waiter`.
struct IoThreads::Job {
  explicit Job(JobFunction job_function) : function(job_function) {}

  JobFunction function;
  Callback send_reply;
  uint64_t revocation_count = 0;  // At the start.
  std::coroutine_handle<> waiter;
  bool is_cancelled = false;
  Result result;
  std::optional<TimePoint> reply_time;
  TaskGroup task;
};

IoThreads::Thread::Thread(IoThreads& threads, size_t loop_index)
    : publication(threads.group_.get_runtime(loop_index).clock,
                  [&threads, loop_index] { threads.publish_jobs(loop_index); }) {}

IoThreads::Suspension::Suspension(IoThreads* threads) : threads_(threads) {
  if (threads_ == nullptr) return;
  ++threads_->suspension_count_;
  threads_->revoke_early_replies();
}

IoThreads::Suspension::~Suspension() {
  if (threads_ != nullptr) --threads_->suspension_count_;
}

IoThreads::IoThreads(ThreadedLoopGroup& group, ClientOptions options)
    : group_(group),
      options_(std::move(options)),
      finish_timer_(group.get_runtime(kMainLoop).clock) {
  for (size_t index = 1; index < group.size(); ++index)
    threads_.push_back(std::make_unique<Thread>(*this, index));
}

IoThreads::~IoThreads() {
  for (size_t index = 1; index < group_.size(); ++index)
    group_.run_and_wait(index, [&] { threads_[index - 1].reset(); });
}

Task<IoThreads::Result> IoThreads::run_job(size_t loop_index, JobFunction function,
                                           EarlyReply* early_reply) {
  const auto job = std::make_shared<Job>(function);
  const bool is_early = early_reply != nullptr && suspension_count_ == 0;
  if (is_early) {
    job->send_reply = std::move(early_reply->send);
    job->revocation_count = revocation_count_;
    ++early_job_count_;
    schedule_finish();
  }
  const absl::Cleanup end_job = [&] {
    if (is_early) --early_job_count_;
    if (!std::exchange(job->waiter, {})) return;
    group_.run_and_wait(loop_index, [&] {
      job->is_cancelled = true;
      job->task.cancel_all();
    });
  };
  group_.send(kMainLoop, loop_index,
              [this, loop_index, job = job]() mutable { start_job(loop_index, std::move(job)); });
  co_await HandleAwaiter{.waiter = job->waiter};
  if (is_early) early_reply->send_time = job->reply_time;
  co_return std::move(job->result);
}

void IoThreads::schedule_finish() {
  if (early_job_count_ == 0 || finish_timer_.is_pending()) return;
  finish_timer_.start(kMaxFinishDelay, [this] {
    finish_jobs();
    schedule_finish();
  });
}

void IoThreads::start_job(size_t loop_index, std::shared_ptr<Job> job) {
  if (job->is_cancelled) return;
  TaskGroup& task = job->task;
  task.spawn(execute_job(loop_index, std::move(job)));
}

// The thread keeps a reference to `job` until after this task has ended.
Task<> IoThreads::execute_job(size_t loop_index, std::shared_ptr<Job> job) {
  Thread& thread = get_thread(loop_index);
  if (!thread.client) thread.client.emplace(group_.get_runtime(loop_index), options_);
  job->result = co_await job->function(*thread.client);
  thread.ended_jobs.push_back(std::move(job));
  thread.publication.schedule();
}

// A job is published before its reply, so the main loop finds it before any request that follows
// that reply.
void IoThreads::publish_jobs(size_t loop_index) {
  JobList& jobs = get_thread(loop_index).ended_jobs;
  const TimePoint now = group_.get_runtime(loop_index).clock.now();
  absl::InlinedVector<Callback, 16> replies;
  {
    const std::lock_guard lock(mutex_);
    for (std::shared_ptr<Job>& job : jobs) {
      if (job->send_reply && !job->is_cancelled && job->result.value_or(0) == kMaxFileSize &&
          job->revocation_count == revocation_count_) {
        replies.push_back(std::move(job->send_reply));
        job->reply_time = now;
      }
      published_jobs_.push_back(std::move(job));
    }
    has_published_jobs_ = true;
  }
  if (replies.size() < jobs.size()) group_.send(loop_index, kMainLoop, [this] { finish_jobs(); });
  jobs.clear();
  for (Callback& send_reply : replies) send_reply();
}

void IoThreads::finish_jobs() {
  if (!has_published_jobs_) return;
  JobList jobs;
  {
    const std::lock_guard lock(mutex_);
    jobs.swap(published_jobs_);
    has_published_jobs_ = false;
  }
  for (const std::shared_ptr<Job>& job : jobs) {
    if (job->waiter) std::exchange(job->waiter, {}).resume();
  }
}

void IoThreads::revoke_early_replies() {
  {
    const std::lock_guard lock(mutex_);
    ++revocation_count_;
  }
  finish_jobs();
}

}  // namespace ldfs
