#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "namespace/store_view.h"
#include "runtime/future.h"

namespace ldfs {

// Runs operations serializably, with optimistic concurrency control, in shared transactions. One
// transaction is in flight at a time; the operations that arrive meanwhile form the next.
//
// An operation that writes commits if every key that it read still has its cached revision. One
// that does not write finishes once a single transaction, sent after the operation arrived, has
// returned all keys that it reads. With a warm cache, either takes one transaction.
class TransactionBatcher {
 public:
  TransactionBatcher(Clock& clock, KeyValueStore& store, size_t max_cached_keys);

  // Runs `operation(StoreView&)`, which returns a StatusOr, one or more times and returns its last
  // result. Its writes are committed even if that is an error. The outcome is kUnknown
  // if the store fails.
  template <typename Operation, typename Result = std::invoke_result_t<Operation, StoreView&>>
  Task<Result> execute(Operation operation) {
    Result result;
    const auto run = [&](StoreView& view) { result = operation(view); };
    LDFS_CO_RETURN_IF_ERROR(co_await run_job(run));
    co_return result;
  }

 private:
  struct Job;
  class Batch;
  // A job expires when its caller is cancelled.
  using JobList = std::vector<std::weak_ptr<Job>>;

  Task<Status> run_job(absl::FunctionRef<void(StoreView&)> run);
  Task<> run_rounds();
  // Finishes `job`, or adds it to `batch` if it fits.
  void schedule_job(Job& job, Batch& batch);
  void finish_round(const Batch& batch, StatusOr<TransactionResult> result);

  Clock& clock_;
  KeyValueStore& store_;
  size_t max_cached_keys_;
  KeyCache cache_;
  JobList jobs_;        // In arrival order.
  uint64_t round_ = 0;  // The number of transactions sent.
  // Keys cached before the last failed round are read again before a commit depends on them.
  uint64_t failed_round_ = 0;
  Condition job_added_;
  TaskGroup tasks_;
};

}  // namespace ldfs
