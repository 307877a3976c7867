#pragma once

#include <array>

#include "manager/recovery/history_guard.h"

namespace ldfs {

// Stores the store's revision on the servers, which then refuse managers with older data. It needs
// neither free space nor the copy of the namespace. It exists while its manager leads.
class RevisionRecorder {
 public:
  RevisionRecorder(Clock& clock, const ManagerOptions& options, PlacementStore& store,
                   ServerMonitor& monitor, const HistoryGuard& history_guard);

  // Waits, without a timeout, until servers have every revision that was committed before the call.
  Task<> record_revision(RecordLevel level);

 private:
  bool has_waiters() const;
  Task<> run_rounds();
  Task<> send_revision(Revision revision);
  // Releases the callers for whose level `servers` suffice. Returns whether no caller needs more.
  bool finish_round(const std::set<ServerId>& servers);

  Clock& clock_;
  const ManagerOptions& options_;
  PlacementStore& store_;
  ServerMonitor& monitor_;
  const HistoryGuard& history_guard_;
  uint64_t started_round_ = 0;  // Rounds are numbered from 1.
  // By RecordLevel.
  std::array<uint64_t, 2> requested_rounds_{};
  std::array<uint64_t, 2> finished_rounds_{};
  Condition round_requested_{clock_};
  Condition round_finished_{clock_};
  TaskGroup tasks_;
};

}  // namespace ldfs
