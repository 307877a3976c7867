#pragma once

#include <map>
#include <mutex>

#include "mpiio/background_transfer.h"

namespace ldfs::mpiio {

// The nonblocking transfers of one file that may still be running.
class PendingTransfers {
 public:
  // Waits for those that overlap `access`, unless both read, so that a rank's calls keep their
  // order.
  void wait_for_conflicts(const Access& access);
  void wait_for_all();
  // Starts `transfer` in the background, unless it has an error. An empty one always succeeds.
  void start(std::shared_ptr<BackgroundTransfer> transfer);

 private:
  struct Entry {
    int64_t end_offset;
    std::shared_ptr<BackgroundTransfer> transfer;
  };

  void remove_finished();

  std::mutex mutex_;
  std::multimap<int64_t, Entry> entries_;  // By lowest file offset.
  int64_t max_span_ = 0;                   // Of an entry.
  size_t next_removal_size_ = 0;
};

}  // namespace ldfs::mpiio
