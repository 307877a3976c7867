#pragma once

#include <array>
#include <map>
#include <set>

#include "manager/manager_context.h"

namespace ldfs {

// Stores the store's revision and the ManagerRecord on the servers that run, and ignores failures.
Task<> record_on_running_servers(ManagerContext& context);

// Stores the store's revision on the servers, which then refuse managers with older data, and with
// it the ManagerRecord. It needs no free space. It exists while its manager leads, and also updates
// the servers that have restarted or have missed a change.
class RevisionRecorder {
 public:
  explicit RevisionRecorder(ManagerContext& context);

  // Waits, without a timeout, until servers have every revision that was committed before the call.
  Task<> record_revision(RecordLevel level);

 private:
  bool has_waiters() const;
  Task<> run_rounds();
  Task<> send_revision(const RaiseStoreRevisionRequest& request);
  Task<> update_outdated_servers();
  Task<> update_server(ServerId server, RaiseStoreRevisionRequest request, uint32_t digest);
  // Releases the callers for whose level `servers` suffice. Returns whether no caller needs more.
  bool finish_round(const std::set<ServerId>& servers);

  ManagerContext& context_;
  Clock& clock_ = context_.runtime.clock;
  ServerMonitor& monitor_ = context_.monitor;
  // The process that has last stored a record, and that record's digest.
  std::map<ServerId, std::pair<BootId, uint32_t>> stored_records_;
  std::set<ServerId> updating_servers_;
  uint64_t started_round_ = 0;  // Rounds are numbered from 1.
  // By RecordLevel.
  std::array<uint64_t, 2> requested_rounds_{};
  std::array<uint64_t, 2> finished_rounds_{};
  Condition round_requested_{clock_};
  Condition round_finished_{clock_};
  TaskGroup tasks_;
};

}  // namespace ldfs
