#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "agent/early_reply.h"
#include "client/client.h"
#include "runtime/threaded_loop_group.h"

namespace ldfs {

// Runs jobs on the clients of a mount's I/O threads, which are the loops of a group from index 1
// on. Use it on the main loop, and destroy it before `group` stops.
class IoThreads {
 public:
  // As that of Client::read_list(). A successful write has kMaxFileSize.
  using Result = StatusOr<uint64_t>;
  using JobFunction = absl::FunctionRef<Task<Result>(Client&)>;

  IoThreads(ThreadedLoopGroup& group, ClientOptions options);
  IoThreads(const IoThreads&) = delete;
  IoThreads& operator=(const IoThreads&) = delete;
  ~IoThreads();

  // Returns the result of the task `function(client)`, which runs on loop `loop_index`. If that is
  // kMaxFileSize, the loop may send `early_reply`, which can be null. Destroying the returned task
  // waits until the other one is destroyed too.
  Task<Result> run_job(size_t loop_index, JobFunction function, EarlyReply* early_reply);
  // Continues the tasks whose jobs have ended. Call it before each request of the kernel.
  void finish_jobs();
  // Keeps the running jobs from sending their early replies, and finishes those that have.
  void revoke_early_replies();
  // An early reply that waits for its job stays valid while this has the same value, and has one.
  std::optional<uint64_t> find_revocation_count() const {
    return suspension_count_ == 0 ? std::optional(revocation_count_) : std::nullopt;
  }

  // Revokes the early replies, also of the jobs that start during its lifetime. It is for an
  // operation that can change what a write must do before its reply.
  class Suspension {
   public:
    // Does nothing if `threads` is null.
    explicit Suspension(IoThreads* threads);
    Suspension(const Suspension&) = delete;
    Suspension& operator=(const Suspension&) = delete;
    ~Suspension();

   private:
    IoThreads* threads_;
  };

 private:
  struct Job;
  using JobList = std::vector<std::shared_ptr<Job>>;

  // Belongs to its loop.
  struct Thread {
    Thread(IoThreads& threads, size_t loop_index);

    std::optional<Client> client;
    JobList ended_jobs;  // In this iteration.
    DeferredCall publication;
  };

  Thread& get_thread(size_t loop_index) { return *threads_[loop_index - 1]; }
  void schedule_finish();
  // These run on loop `loop_index`.
  void start_job(size_t loop_index, std::shared_ptr<Job> job);
  Task<> execute_job(size_t loop_index, std::shared_ptr<Job> job);
  void publish_jobs(size_t loop_index);

  ThreadedLoopGroup& group_;
  ClientOptions options_;
  std::vector<std::unique_ptr<Thread>> threads_;
  size_t suspension_count_ = 0;
  size_t early_job_count_ = 0;  // Of the unfinished jobs that have an early reply.
  Timer finish_timer_;

  std::mutex mutex_;  // Guards the members below. Only the main loop changes the count.
  uint64_t revocation_count_ = 0;
  JobList published_jobs_;
  std::atomic<bool> has_published_jobs_ = false;
};

}  // namespace ldfs
