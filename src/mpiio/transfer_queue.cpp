#include "mpiio/transfer_queue.h"

#include <condition_variable>
#include <list>
#include <mutex>

#include "mpiio/background_thread.h"

namespace ldfs::mpiio {
namespace {

// Each uses a slot of the preload library.
constexpr int kMaxWorkerCount = 3;
// A woken worker lets a burst of calls end, so that they become one list and not several in a row.
constexpr std::chrono::microseconds kCollectionInterval{20};
constexpr int kMaxCollectionIntervals = 8;

using Lock = std::unique_lock<std::mutex>;

class TransferQueue {
 public:
  // Returns false if there is no worker.
  bool push(std::shared_ptr<BackgroundTransfer> transfer) {
    const Lock lock(mutex_);
    queue_.push_back(std::move(transfer));
    ++push_count_;
    wake_worker();
    return worker_count_ > 0;
  }

  void wait_for_all(const TransferList& transfers) {
    Lock lock(mutex_);
    for (const auto& transfer : transfers) transfer->is_awaited = true;
    while (run_batch(lock, /*takes_only_awaited=*/true)) {
    }
    for (const auto& transfer : transfers) {
      finished_condition_.wait(lock, [&] { return transfer->is_finished.load(); });
    }
  }

  void wait_until(std::chrono::nanoseconds timeout, const auto& is_done) {
    Lock lock(mutex_);
    finished_condition_.wait_for(lock, timeout, is_done);
  }

 private:
  void wake_worker() {
    if (queue_.empty() || has_collector_) return;
    if (idle_count_ > 0) {
      has_collector_ = has_wakeup_ = true;
      work_condition_.notify_one();
    } else if (worker_count_ < kMaxWorkerCount) {
      std::thread worker = start_background_thread([this] { run_worker(); });
      if (!worker.joinable()) return;
      worker.detach();
      has_collector_ = true;
      ++worker_count_;
    }
  }

  [[noreturn]] void run_worker() {
    for (Lock lock(mutex_);; has_wakeup_ = false) {
      collect_transfers(lock);
      while (!has_collector_ && run_batch(lock, /*takes_only_awaited=*/false)) {
      }
      ++idle_count_;
      work_condition_.wait(lock, [this] { return has_wakeup_; });
      --idle_count_;
    }
  }

  void collect_transfers(Lock& lock) {
    for (int count = 0; count < kMaxCollectionIntervals && !queue_.empty(); ++count) {
      const uint64_t push_count = push_count_;
      lock.unlock();
      std::this_thread::sleep_for(kCollectionInterval);
      lock.lock();
      if (push_count_ == push_count) break;
    }
    has_collector_ = false;
  }

  // Otherwise each further list of the same file and operation would wait for its own timeout.
  void fail_queued_transfers(const BackgroundTransfer& failed_transfer) {
    std::erase_if(queue_, [&](const auto& transfer) {
      if (!can_share_list(failed_transfer, *transfer)) return false;
      transfer->error = failed_transfer.error;
      transfer->finish();
      return true;
    });
  }

  // Returns false if there was nothing to take.
  bool run_batch(Lock& lock, bool takes_only_awaited) {
    TransferList batch;
    size_t batch_size = 0;
    for (auto position = queue_.begin(); position != queue_.end();) {
      const BackgroundTransfer& transfer = **position;
      if ((takes_only_awaited && !transfer.is_awaited) ||
          (!batch.empty() && !can_share_list(*batch.front(), transfer))) {
        ++position;
        continue;
      }
      batch_size += estimate_slot_usage(transfer.access);
      if (!batch.empty() && batch_size > preload::kSlotSize) break;
      batch.push_back(std::move(*position));
      position = queue_.erase(position);
    }
    if (batch.empty()) return false;
    wake_worker();
    lock.unlock();
    run_as_one_list(batch);
    lock.lock();
    if (batch.front()->error.error_class == MPI_ERR_IO) fail_queued_transfers(*batch.front());
    for (const auto& transfer : batch) transfer->finish();
    finished_condition_.notify_all();
    return true;
  }

  std::mutex mutex_;
  std::condition_variable work_condition_;
  std::condition_variable finished_condition_;
  std::list<std::shared_ptr<BackgroundTransfer>> queue_;
  uint64_t push_count_ = 0;
  int worker_count_ = 0;
  int idle_count_ = 0;
  bool has_collector_ = false;  // A worker has been woken, and has not taken its batch yet.
  bool has_wakeup_ = false;
};

// Never destroyed, because its workers never end.
TransferQueue& transfer_queue = *new TransferQueue;

}  // namespace

void start_transfer(std::shared_ptr<BackgroundTransfer> transfer) {
  if (!transfer_queue.push(transfer)) transfer_queue.wait_for_all({std::move(transfer)});
}

void wait_for_transfers(const TransferList& transfers) {
  if (!transfers.empty()) transfer_queue.wait_for_all(transfers);
}

void wait_for_progress(const TransferList& transfers, size_t finished_count,
                       std::chrono::nanoseconds timeout) {
  transfer_queue.wait_until(timeout, [&] {
    const auto is_finished = [](const auto& transfer) { return transfer->is_finished.load(); };
    return std::cmp_greater(std::ranges::count_if(transfers, is_finished), finished_count);
  });
}

}  // namespace ldfs::mpiio
