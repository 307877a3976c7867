#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <optional>

#include "namespace/modification_times.h"
#include "runtime/future.h"

namespace ldfs {

// Merges the servers' reports of writes, and applies them in rounds. So the store gets one update
// for each file and round, however many servers and clients write the file.
class WriteReportQueue {
 public:
  using ApplyWrite = std::function<Task<Status>(InodeId, LastWrite)>;

  WriteReportQueue(Clock& clock, ApplyWrite apply_write)
      : clock_(clock), apply_write_(std::move(apply_write)) {}

  // Ends once the store has the writes. Unless the outcome is final, the server must report them
  // again.
  Task<Status> add_report(ReportWritesRequest request);

 private:
  struct Round {
    explicit Round(Clock& clock) : finished(clock) {}

    Condition finished;
    absl::btree_map<InodeId, LastWrite> writes;
    std::optional<Status> status;
  };

  Task<> run_rounds();
  Task<Status> apply_round(const Round& round);

  Clock& clock_;
  ApplyWrite apply_write_;
  std::shared_ptr<Round> next_round_;
  TaskGroup tasks_;
};

}  // namespace ldfs
