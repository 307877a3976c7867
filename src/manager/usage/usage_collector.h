#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <list>

#include "manager/manager_context.h"
#include "manager/usage/blocked_writer_table.h"

namespace ldfs {

// Polls the primaries for the files that have changed, enters their bytes in the accounts, and
// tells the servers which writes to refuse; see docs/internals/usage.md. It exists while its
// manager leads.
class UsageCollector {
 public:
  UsageCollector(ManagerContext& context, NamespaceStore& names);
  UsageCollector(const UsageCollector&) = delete;
  UsageCollector& operator=(const UsageCollector&) = delete;
  ~UsageCollector();

  // Serves a SyncUsageRequest, and gets SyncUsageReply::is_current. It may outlive the collector.
  Future<bool> request_sync();

 private:
  // A *pass* lists a group's changes since `min_version`, in one or more pages.
  struct GroupProgress {
    Version min_version;
    InodeId next_inode = 0;
    Version pass_end_version;  // The lowest `end_version` of the pass's pages.
    TimePoint pass_start_time;
    TimePoint current_time = TimePoint::min();  // The accounts have the writes before it.
    TimePoint page_time = TimePoint::min();     // When the last page was accepted.
    bool has_unsaved_version = false;
  };
  struct Poll {
    TimePoint send_time;
    PollUsageReply reply;
  };
  struct FileUpdate {
    std::vector<GroupBytes> groups;
    bool is_refused = false;
  };
  using FileUpdates = absl::btree_map<InodeId, FileUpdate>;
  struct SyncWaiter {
    explicit SyncWaiter(Clock& clock) : start_time(clock.now()), result(clock), timer(clock) {}

    TimePoint start_time;
    Future<bool> result;
    Timer timer;
  };

  Task<> run();
  // Ends with an error, after which the progress in memory is void.
  Task<Status> run_rounds();
  Task<Status> execute(absl::FunctionRef<Status(NamespaceView&)> operation);
  // Returns whether the list has changed.
  Task<StatusOr<bool>> update_blocked_writers();
  Task<> poll_servers(TaskGroup& tasks);
  Task<> poll_server(ServerId server, PollUsageRequest request);
  // Returns whether an answering group has further pages.
  Task<StatusOr<bool>> apply_polls(TimePoint round_time);
  bool accept_page(const GroupUsage& page, TimePoint send_time);
  Task<Status> apply_updates(const FileUpdates& updates, TimePoint round_time);
  Status apply_update(AccountUpdate& accounts, InodeId inode, const FileUpdate& update,
                      TimePoint round_time);
  void finish_waiters(TimePoint round_time);

  ManagerContext& context_;
  Clock& clock_ = context_.runtime.clock;
  NamespaceStore& names_;
  uint64_t token_ = 0;
  std::map<GroupId, GroupProgress> groups_;
  BlockedWriterTable table_;
  BlockedWriters blocked_writers_;
  absl::btree_set<ServerId> polled_servers_;  // They have yet to answer.
  std::vector<Poll> polls_;
  std::list<SyncWaiter> waiters_;
  Condition poll_finished_{clock_};
  Condition sync_requested_{clock_};
  TaskGroup task_;
};

}  // namespace ldfs
