#pragma once

#include <atomic>
#include <bitset>
#include <optional>
#include <span>

#include "common/types.h"
#include "preload/call_plan.h"

namespace ldfs::preload {

// Returns false if the kernel has no robust mutexes.
bool lock_owner_mutex(QueueControl& control);

// The process's side of one call in a slot's queue; see kRunQueue. A concurrent call refills the
// memory of each completed transfer, so a slow server delays only its own until they fill the slot.
class Queue {
 public:
  // `step` has the fields that do not change during a call, except `kind`.
  Queue(const std::atomic<int>& descriptor, const QueueStep& step, char* slot,
        std::span<const ListRange> ranges, MemoryCursor memory)
      : descriptor_(descriptor),
        step_(step),
        slot_(slot),
        ranges_(ranges),
        cursor_(ranges, memory) {}
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue() { unlock_owner_mutex(); }

  // As ldfs_preload_transfer_list().
  ssize_t run_call();
  // For a JumpGuard. Waits for the running transfers, which must not replace later writes.
  void abandon_call();
  // Whether the mount has accepted a transfer.
  bool has_transferred() const { return has_transferred_; }
  // After a failure, whether the mount may still access the slot. So may the sockets of one that
  // has died during a step.
  bool has_running_transfers() const {
    return is_aborted_ || (step_.kind == CallKind::kConcurrent && running_.any());
  }

 private:
  static constexpr size_t kPageCount = kQueueCapacity / kPageSize;

  QueueControl& get_control() const { return get_queue_control(slot_); }
  bool is_write() const { return step_.operation == Operation::kWrite; }
  bool has_layout() const { return get_control().layout.inode == step_.inode; }
  void unlock_owner_mutex();
  uint64_t choose_single_stripe_size() const;
  // These return false, with errno set, if the call has failed.
  bool run_transfers();
  bool run_sequentially(bool is_ascending);
  bool reread_end(CallCursor start);
  bool run_concurrently();
  bool run_step(uint32_t min_completion_count);

  // Returns the next transfer of a concurrent call, or null.
  const Segment* get_planned_transfer(GroupPlan& plan);
  // Adds the chain from `first` to the next step. Returns its byte count, or 0 if it has no room.
  size_t try_submit(const Segment& first);
  std::optional<size_t> find_free_pages(size_t count) const;
  void mark_pages(const Submission& submission, bool is_used);
  void fill_transfer(Submission& submission, const Segment& first);
  void finish_transfer(size_t index);

  const std::atomic<int>& descriptor_;
  QueueStep step_;
  char* slot_;
  std::span<const ListRange> ranges_;
  CallCursor cursor_;
  uint64_t stripe_size_ = kNoStripeSize;  // At which the ranges are cut.
  bool is_locked_ = false;
  bool has_transferred_ = false;
  bool is_aborted_ = false;
  uint64_t byte_count_ = 0;             // Of the completed transfers.
  uint64_t end_offset_ = kMaxFileSize;  // The lowest end of the file that a read has found.
  TransferSet running_;
  size_t running_range_count_ = 0;
  std::bitset<kPageCount> used_pages_;
  size_t next_page_ = 0;
};

}  // namespace ldfs::preload
