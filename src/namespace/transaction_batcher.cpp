#include "namespace/transaction_batcher.h"

#include "common/probe.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

// A range counts as one operation for this many keys, which bounds the size of the store's reply.
constexpr size_t kRangeKeysPerOperation = 4;

struct TransactionSize {
  size_t operation_count = 0;
  size_t byte_count = 0;

  void add_operations(size_t operations, size_t bytes) {
    operation_count += operations;
    byte_count += bytes;
  }
  bool is_within_limits() const {
    return operation_count <= kMaxTransactionOperations && byte_count <= kMaxTransactionBytes;
  }
};

}  // namespace

struct TransactionBatcher::Job {
  // The job's part in the last batch.
  enum class Part : uint8_t { kNone, kRead, kCommit };

  absl::FunctionRef<void(StoreView&)> run;
  Future<Status> result;
  uint64_t arrival_round = 0;
  Part part = Part::kNone;
};

// The contents of one transaction.
class TransactionBatcher::Batch {
 public:
  bool is_empty() const { return size_.operation_count == 0; }
  bool is_full() const { return is_full_; }
  const WriteSet& get_writes() const { return writes_; }

  // These two return false, and add nothing, if the transaction would exceed its limits.
  bool add_reads(const AccessSet& accesses) {
    TransactionSize size = compute_size_with_keys(accesses.keys, read_keys_);
    for (const KeyRange& range : accesses.ranges) {
      if (ranges_.contains(range)) continue;
      size.add_operations(1 + (range.limit / kRangeKeysPerOperation),
                          range.begin.size() + range.end.size());
    }
    if (!grow_to(size)) return false;
    read_keys_.insert(accesses.keys.begin(), accesses.keys.end());
    ranges_.insert(accesses.ranges.begin(), accesses.ranges.end());
    return true;
  }

  bool add_commit(const AccessSet& accesses) {
    TransactionSize size = compute_size_with_keys(accesses.stored_keys, compared_keys_);
    for (const auto& [key, value] : accesses.writes) {
      const size_t byte_count = key.size() + (value ? value->size() : 0);
      size.add_operations(writes_.contains(key) ? 0 : 1, byte_count);
    }
    if (!grow_to(size)) return false;
    compared_keys_.insert(accesses.stored_keys.begin(), accesses.stored_keys.end());
    for (const auto& [key, value] : accesses.writes) writes_[key] = value;
    return true;
  }

  Transaction make_transaction(const KeyCache& cache) const {
    Transaction transaction;
    for (const std::string& key : compared_keys_) {
      transaction.comparisons.push_back({key, cache.keys.at(key).contents.revision});
    }
    for (const std::string& key : read_keys_) transaction.reads.push_back({key});
    for (const KeyRange& range : ranges_) {
      transaction.reads.push_back({range.begin, range.end, range.limit});
    }
    for (const auto& [key, value] : writes_) {
      if (value) {
        transaction.puts.push_back({key, *value});
      } else {
        transaction.removals.push_back(key);
      }
    }
    return transaction;
  }

  void update_cache(TransactionResult result, uint64_t round, KeyCache& cache) const {
    LDFS_CHECK(result.reads.size() == read_keys_.size() + ranges_.size());
    auto read = result.reads.begin();
    for (const std::string& key : read_keys_) {
      VersionedValue contents;
      if (!read->empty()) contents = {std::move(read->front().value), read->front().revision};
      cache.keys[key] = {std::move(contents), round};
      ++read;
    }
    // Reads run before the writes of their transaction.
    const Revision read_revision = result.revision - (writes_.empty() ? 0 : 1);
    for (const KeyRange& range : ranges_) cache.ranges[range] = {std::move(*read++), read_revision};
    for (const auto& [key, value] : writes_) {
      cache.keys[key] = {value ? VersionedValue{*value, result.revision} : VersionedValue{}, round};
    }
  }

 private:
  TransactionSize compute_size_with_keys(const std::set<std::string>& added_keys,
                                         const std::set<std::string>& present_keys) const {
    TransactionSize size = size_;
    for (const std::string& key : added_keys) {
      if (!present_keys.contains(key)) size.add_operations(1, key.size());
    }
    return size;
  }

  bool grow_to(const TransactionSize& size) {
    if (!size.is_within_limits()) {
      is_full_ = !is_empty();
      return false;
    }
    size_ = size;
    return true;
  }

  std::set<std::string> compared_keys_;
  std::set<std::string> read_keys_;
  std::set<KeyRange> ranges_;
  WriteSet writes_;
  TransactionSize size_;
  bool is_full_ = false;
};

TransactionBatcher::TransactionBatcher(Clock& clock, KeyValueStore& store, size_t max_cached_keys)
    : clock_(clock), store_(store), max_cached_keys_(max_cached_keys), job_added_(clock) {
  tasks_.spawn(run_rounds());
}

Task<Status> TransactionBatcher::run_job(absl::FunctionRef<void(StoreView&)> run) {
  const auto job = std::make_shared<Job>(Job{run, Future<Status>(clock_), round_});
  jobs_.push_back(job);
  job_added_.notify_all();
  co_return co_await job->result;
}

Task<> TransactionBatcher::run_rounds() {
  while (true) {
    Batch batch;
    for (const std::weak_ptr<Job>& reference : std::exchange(jobs_, {})) {
      const std::shared_ptr<Job> job = reference.lock();
      if (!job || job->result.is_ready()) continue;
      schedule_job(*job, batch);
      jobs_.push_back(job);
    }
    cache_.ranges.clear();
    if (batch.is_empty()) {
      co_await job_added_.wait();
      continue;
    }
    ++round_;
    finish_round(batch, co_await store_.execute(batch.make_transaction(cache_)));
  }
}

void TransactionBatcher::schedule_job(Job& job, Batch& batch) {
  const bool was_read = std::exchange(job.part, Job::Part::kNone) == Job::Part::kRead;
  if (batch.is_full() && !was_read) return;
  StoreView view(cache_, batch.get_writes());
  job.run(view);
  const AccessSet& accesses = view.get_accesses();

  const bool is_confirmed = job.arrival_round < round_ && accesses.oldest_round >= round_ &&
                            !accesses.has_uncommitted_read && !accesses.is_incomplete;
  const bool has_reads = !accesses.keys.empty() || !accesses.ranges.empty();
  if (accesses.writes.empty() && (is_confirmed || !has_reads)) {
    job.result.set_value(OkStatus());
    return;
  }
  const bool can_commit =
      !accesses.writes.empty() && !accesses.is_incomplete && accesses.oldest_round > failed_round_;
  if (can_commit ? batch.add_commit(accesses) : batch.add_reads(accesses)) {
    job.part = can_commit ? Job::Part::kCommit : Job::Part::kRead;
  } else if (batch.is_empty()) {
    job.result.set_value(make_error(ENAMETOOLONG, "the request depends on more than {} etcd keys",
                                    kMaxTransactionOperations));
  }
}

void TransactionBatcher::finish_round(const Batch& batch, StatusOr<TransactionResult> result) {
  const bool is_committed = result.ok() && result->succeeded;
  for (const std::weak_ptr<Job>& reference : jobs_) {
    const std::shared_ptr<Job> job = reference.lock();
    if (!job || (result.ok() && job->part != Job::Part::kCommit)) continue;
    if (is_committed) {
      job->result.set_value(OkStatus());
    } else if (!result.ok()) {
      job->result.set_value(make_outcome_error(RequestOutcome::kUnknown, "etcd is unavailable: {}",
                                               get_message(result.status())));
    }
  }
  if (!is_committed) {
    hit_probe<"namespace.failed_transaction">();
    failed_round_ = round_;
    return;
  }
  if (cache_.keys.size() > max_cached_keys_) cache_.keys.clear();
  batch.update_cache(*std::move(result), round_, cache_);
}

}  // namespace ldfs
