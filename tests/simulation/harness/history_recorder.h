#pragma once

#include <map>
#include <set>
#include <string>

#include "check/history.h"
#include "common/status.h"
#include "simulator/event_queue.h"

namespace ldfs {

// The calls of all clients of one simulation, on virtual time.
class HistoryRecorder {
 public:
  explicit HistoryRecorder(const EventQueue& events) : events_(events) {}

  const check::History& get_history() const { return history_; }
  void add_file(InodeId inode, uint32_t stripe_size) { history_.stripe_sizes[inode] = stripe_size; }
  void add_log(InodeId inode) { log_inodes_.insert(inode); }
  // A race has other mutations beside its appends, so it is no log.
  void add_race(InodeId inode) { race_inodes_.insert(inode); }
  bool is_log(InodeId inode) const {
    return log_inodes_.contains(inode) && !race_inodes_.contains(inode);
  }
  void add_retried_piece(uint64_t pattern, check::RetriedPiece piece) {
    history_.retried_pieces.emplace(pattern, piece);
  }
  void record_server_start(bool is_reboot, Duration stop_time) {
    history_.server_start_times.push_back(events_.now());
    if (is_reboot) history_.server_reboots.push_back({stop_time, events_.now()});
  }
  void record_leader_change() { history_.leader_change_times.push_back(events_.now()); }
  void record_epoch_change() { history_.epoch_change_times.push_back(events_.now()); }
  // For each file whose creation was acknowledged, the paths that it may have unless it is
  // unlinked.
  std::map<InodeId, std::set<std::string>>& get_possible_paths() { return possible_paths_; }
  uint64_t allocate_tag() { return ++last_tag_; }
  // Gives the successful calls of `kind` on `inode` an unknown outcome.
  void mark_as_failed(InodeId inode, check::OperationKind kind) {
    for (check::Operation& call : history_.operations) {
      if (call.inode == inode && call.kind == kind && call.error == 0)
        call.error = check::kNoResult;
    }
  }

  // Strictly increasing, so that events at one virtual time keep their order.
  Duration take_timestamp();

 private:
  friend class RecordedCall;

  const EventQueue& events_;
  check::History history_;
  std::set<InodeId> log_inodes_;
  std::set<InodeId> race_inodes_;
  std::map<InodeId, std::set<std::string>> possible_paths_;
  Duration last_timestamp_{};
  uint64_t last_tag_ = 0;
};

// Records the start of a call. Destruction without finish() records the death of its client.
class RecordedCall {
 public:
  // `total_pause_time` is the client's running total.
  RecordedCall(HistoryRecorder& recorder, check::Operation operation,
               const Duration& total_pause_time);
  RecordedCall(const RecordedCall&) = delete;
  RecordedCall& operator=(const RecordedCall&) = delete;
  ~RecordedCall();

  // Valid until the next call starts.
  check::Operation& get_operation() { return recorder_.history_.operations[index_]; }
  void finish(const Status& status);

 private:
  HistoryRecorder& recorder_;
  size_t index_;
  const Duration& total_pause_time_;
  Duration initial_pause_time_;
};

}  // namespace ldfs
