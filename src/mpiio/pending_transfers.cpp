#include "mpiio/pending_transfers.h"

#include "mpiio/transfer_queue.h"

namespace ldfs::mpiio {

void PendingTransfers::wait_for_conflicts(const Access& access) {
  std::unique_lock lock(mutex_);
  if (entries_.empty() || access.get_length() == 0) return;
  const auto [begin, end] = access.get_file_bounds();
  TransferList conflicts;
  for (auto position = entries_.upper_bound(begin - max_span_);
       position != entries_.end() && position->first < end; ++position) {
    const auto& [end_offset, transfer] = position->second;
    const bool has_write =
        access.operation == Operation::kWrite || transfer->access.operation == Operation::kWrite;
    if (has_write && end_offset > begin && !transfer->is_finished) conflicts.push_back(transfer);
  }
  lock.unlock();
  wait_for_transfers(conflicts);
}

void PendingTransfers::wait_for_all() {
  std::unique_lock lock(mutex_);
  TransferList transfers;
  for (const auto& [begin, entry] : entries_) transfers.push_back(entry.transfer);
  lock.unlock();
  wait_for_transfers(transfers);
  lock.lock();
  remove_finished();
}

void PendingTransfers::start(std::shared_ptr<BackgroundTransfer> transfer) {
  if (transfer->access.get_length() == 0) transfer->error = {};
  if (transfer->access.get_length() == 0 || transfer->error.error_class != MPI_SUCCESS) {
    transfer->finish();
    return;
  }
  const auto [begin, end] = transfer->access.get_file_bounds();
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= next_removal_size_) remove_finished();
  const auto position = entries_.emplace(begin, Entry{end, transfer});
  max_span_ = std::max(max_span_, end - begin);
  try {
    start_transfer(std::move(transfer));
  } catch (...) {
    entries_.erase(position);
    throw;
  }
}

void PendingTransfers::remove_finished() {
  max_span_ = 0;
  std::erase_if(entries_, [&](const auto& item) {
    const auto& [end_offset, transfer] = item.second;
    if (transfer->is_finished) return true;
    max_span_ = std::max(max_span_, end_offset - item.first);
    return false;
  });
  next_removal_size_ = 2 * entries_.size();
}

}  // namespace ldfs::mpiio
