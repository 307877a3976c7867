#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/cluster_map.h"
#include "protocol/recovery_messages.h"
#include "server/grants/grant_scheduler.h"
#include "server/recovery/recovery_service.h"
#include "server/server_metrics.h"
#include "server/server_options.h"
#include "server/session.h"
#include "storage/store.h"

namespace ldfs {

class Dispatcher;
class ProcessLinks;
class WriteReporter;

// A store and the services of its groups. Only its own loop uses it, except where noted.
class Shard {
 public:
  struct StoredState {
    DiskId disk_id = 0;
    HistoryPosition position;
  };

  // `on_failure` runs if the disk fails after open_store().
  Shard(LoopGroup& loops, size_t loop_index, uint32_t shard_index, Disk& disk, ProcessLinks& links,
        ServerOptions options, std::shared_ptr<GrantScheduler> grant_scheduler,
        absl::AnyInvocable<void(Status)> on_failure);
  ~Shard();

  // Thread-safe.
  size_t get_loop_index() const { return loop_index_; }
  const std::shared_ptr<GrantScheduler>& get_grant_scheduler() const { return grant_scheduler_; }

  // Call it on the main loop. Returns the result of `make_task(*this)`, which runs on the shard's.
  template <typename MakeTask>
  std::invoke_result_t<MakeTask, Shard&> call(MakeTask make_task) {
    using Result = decltype(make_task(*this).await_resume());
    const Future<Result> result(loops_.get_runtime(0).clock);
    loops_.send(0, loop_index_, [this, make_task = std::move(make_task), result] {
      calls_.spawn(return_result(make_task(*this), result));
    });
    co_return co_await result;
  }

  Task<StatusOr<StoredState>> open_store(uint32_t shard_count);
  Task<Status> accept_history(AcceptHistoryRequest request);
  Task<HistoryPosition> get_position();
  void start_serving(Member self, const MapDelta& map);
  // Waits until the managers have moved the shard's groups, and syncs the store.
  Task<Status> hand_over();
  // Closes the store, cancels the tasks of call(), and fails all present and future requests.
  void shut_down();

  void handle_frame(const std::shared_ptr<SharedConnection>& connection, Frame frame);
  void close_session(uint64_t connection_id);
  // See WriteOrderer::release_memory.
  void release_memory();
  ServerMetrics get_metrics() const;

 private:
  Status serve_frame(const std::shared_ptr<Session>& session, Frame frame);
  template <typename Result>
  Task<> return_result(Task<Result> task, Future<Result> future) {
    Result result = co_await task;
    loops_.send(loop_index_, 0, [future, result = std::move(result)] { future.set_value(result); });
  }

  LoopGroup& loops_;
  const size_t loop_index_;
  uint32_t shard_index_;
  Runtime runtime_;
  Disk& disk_;
  ProcessLinks& links_;
  ServerOptions options_;
  const std::shared_ptr<GrantScheduler> grant_scheduler_;  // Of the disk.
  Credential credential_;
  absl::AnyInvocable<void(Status)> on_failure_;
  ServerMetrics metrics_;
  CapabilityCache capabilities_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<RecoveryService> recovery_;
  TimePoint open_time_;  // Of the store.
  std::unique_ptr<WriteReporter> write_reporter_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Session>> sessions_;  // By connection id.
  std::unique_ptr<Dispatcher> dispatcher_;  // Null unless the shard serves.
  TaskGroup calls_;
};

// The error for a request to a server that has not registered yet, or whose disk has failed.
Status make_unavailable_error(MessageType type);

}  // namespace ldfs
