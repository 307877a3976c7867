#pragma once

#include "agent/preload_lists.h"

namespace ldfs {

// The mount's side of one slot's sliding window; see kAdvanceWindow in preload/protocol.h. Its
// transfers keep running between the process's requests.
class PreloadWindow {
 public:
  // `slot` must outlive this object.
  PreloadWindow(Clock& clock, char* slot) : slot_(slot), finished_condition_(clock) {}

  // Starts the transfers of `step` and waits as it asks. Cancelling this cancels all transfers.
  Task<StatusOr<preload::WindowProgress>> advance(std::shared_ptr<AgentFile> file,
                                                  const preload::WindowStep& step,
                                                  LivenessCheck is_caller_alive);
  // Returns the start of the slot's running call. The first part of a call records it.
  std::shared_ptr<CallStart> get_call_start(const AgentFile& file);

 private:
  Status start_transfers(const std::shared_ptr<AgentFile>& file, const preload::WindowStep& step);
  Task<> run_transfer(std::shared_ptr<AgentFile> file, preload::Operation operation, size_t index,
                      PreloadList list);
  bool is_caller_alive() const;
  bool should_reply() const;
  preload::WindowControl& get_control() const;

  // Everything that a cancellation or a reported error discards.
  struct State {
    preload::TransferSet running;
    preload::TransferSet finished;  // Since the last reply.
    size_t running_range_count = 0;
    uint64_t written_end_offset = 0;
    Status first_error;
  };

  char* slot_;
  State state_;
  uint64_t call_number_ = 0;
  std::shared_ptr<CallStart> call_start_;
  LivenessCheck is_waiting_caller_alive_;  // Null between two steps.
  size_t min_finished_count_ = 0;
  Condition finished_condition_;
  TaskGroup transfers_;
};

}  // namespace ldfs
