#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "agent/call_liveness.h"
#include "preload/protocol.h"
#include "runtime/future.h"

namespace ldfs {

// The mount's side of one slot's queue; see kRunQueue in preload/protocol.h. The transfers of a
// concurrent call keep running between its steps.
class PreloadQueue {
 public:
  // `slot` must outlive this object.
  PreloadQueue(Clock& clock, char* slot) : clock_(clock), slot_(slot) {}

  // Whether `step` is a whole call of one transfer that does not append. Its progress after a
  // success for all bytes is then known beforehand.
  static bool is_plain_call(const preload::QueueStep& step);

  // Starts the transfers of `step` and waits as it asks. Cancelling this cancels all transfers.
  // `early_reply` is null, or has that progress.
  Task<StatusOr<preload::QueueProgress>> run_step(std::shared_ptr<AgentFile> file,
                                                  const preload::QueueStep& step,
                                                  LivenessCheck is_caller_alive,
                                                  EarlyReply* early_reply = nullptr);

 private:
  struct Transfer {
    size_t index = 0;
    preload::Operation operation{};
    preload::CallKind kind{};
    bool is_append = false;
    std::vector<IoRange> ranges;  // Their bytes are adjacent in the slot.
    EarlyReply* early_reply = nullptr;
  };

  // Everything that a cancellation or a reported error discards.
  struct State {
    preload::TransferSet running;
    preload::TransferSet completed;  // Since the last reply.
    size_t running_range_count = 0;
    uint64_t written_end_offset = 0;  // Since the last reply.
    Status first_error;
    std::shared_ptr<SplitCall> split_call;
  };

  preload::QueueControl& get_control() const { return preload::get_queue_control(slot_); }
  // Passes each transfer of `step` to `start_transfer`.
  Status start_transfers(AgentFile& file, const preload::QueueStep& step,
                         absl::FunctionRef<void(Transfer)> start_transfer);
  StatusOr<std::vector<IoRange>> parse_submission(size_t index) const;
  Task<> run_transfer(std::shared_ptr<AgentFile> file, Transfer transfer);
  Task<Status> write_ranges(AgentFile& file, const Transfer& transfer, IoOptions options);
  void record_status(const Status& status);
  // Thread-safe.
  bool is_caller_alive(preload::CallKind kind) const;
  bool should_reply() const;

  Clock& clock_;
  char* slot_;
  State state_;
  InodeId call_inode_ = 0;
  CallLiveness liveness_;
  size_t min_completion_count_ = 0;
  std::optional<Future<bool>> reply_signal_;  // Of the waiting step.
  TaskGroup transfers_;
};

}  // namespace ldfs
