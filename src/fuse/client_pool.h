#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "client/client.h"
#include "client/split_call.h"
#include "fuse/call_batcher.h"
#include "fuse/io_threads.h"
#include "fuse/thread_demand.h"
#include "fuse/transfer_batcher.h"
#include "fuse/transfer_parts.h"

namespace ldfs {

// The clients of a mount, one for each loop. The main loop's has the lease and the locks. Those of
// the I/O threads take the reads and positional writes of unlocked files while one loop cannot keep
// up. Each thread has its own session, and in a large cluster serves only some of the primaries.
// The main client collects the fences of all, and passes them on. See journal/client-pool.md.
//
// Use it on the main loop, and destroy it before `group` stops.
class ClientPool {
 public:
  static constexpr size_t kMainLoop = 0;

  // The reads, or the writes, of one open file description.
  struct Stream {
    CallBatcher::Stream short_calls;
    TransferBatcher::Stream long_calls;
  };

  // The arguments that reads and writes have in common. They must outlive the task.
  struct Transfer {
    const FileHandle& file;
    const FileHandle& thread_file;    // It has only the capability, and is never changed.
    std::span<const IoRange> ranges;  // A single range is a plain call, not a list.
    IoOptions options;                // Its is_caller_alive must be thread-safe.
    EarlyReply* early_reply = nullptr;
    SplitCall* call = nullptr;  // For a write that is one of several parts.
    Stream* stream = nullptr;   // If set, the transfer may wait for its neighbors.
  };

  // The I/O threads are the loops from 1 to `thread_count`. With `is_adaptive`, the number in use
  // follows the load. Otherwise all are used.
  ClientPool(ThreadedLoopGroup& group, const ClientConfig& config, size_t thread_count,
             bool is_adaptive);

  Client& get_main_client() { return main_client_; }
  IoThreads& get_threads() { return threads_; }
  bool uses_io_threads() const { return active_count_ > 0; }

  // As Client::read_list().
  Task<StatusOr<uint64_t>> read_list(Transfer transfer) {
    return start_call(std::move(transfer), /*is_write=*/false);
  }
  // As Client::write_list(). A success has the value kMaxFileSize.
  Task<StatusOr<uint64_t>> write_list(Transfer transfer) {
    return start_call(std::move(transfer), /*is_write=*/true);
  }
  // Runs `callback` on any loop, possibly inside this call.
  void post_work(Callback callback);
  // Blocks until the work of earlier iterations has run.
  void wait_for_work();

 private:
  using Result = IoThreads::Result;

  struct ThreadState {
    uint64_t running_cost = 0;
    uint32_t group_count = 0;  // For which the thread's client has routes.
    bool is_loading = false;
    uint64_t server_revision_sum = 0;  // Of the thread's client, after its last job.
    bool is_sharing_servers = false;
  };

  ThreadState& get_state(size_t loop_index) { return states_[loop_index - 1]; }
  bool has_small_cluster() {
    return main_client_.get_routes().get_primary_count() <= kSmallClusterSize;
  }
  void update_demand();
  // Whether work of `cost` would only be delayed by a handover, because nothing else is running.
  bool is_lone_work(uint64_t cost) const;
  bool can_use_threads(const Transfer& transfer, bool is_write);
  // Returns an I/O thread for which `is_usable(loop_index)`, or else the main loop.
  size_t select_batch_loop(uint64_t cost, absl::FunctionRef<bool(size_t)> is_usable);
  // Returns the I/O thread of the group's primary, or else the main loop.
  size_t select_group_loop(const FileLayout& layout, GroupId group);
  // Starts to load them if not.
  bool has_routes(size_t loop_index, uint32_t group_count);
  Task<> load_routes(size_t loop_index, uint32_t group_count);
  // If the two differ, merges the thread's list of servers with the main client's. Without
  // managers, an idle client could not find the successors of the servers that it knows.
  void share_servers(size_t loop_index);
  Task<> exchange_servers(size_t loop_index);
  Task<Result> start_call(Transfer transfer, bool is_write);
  Task<Result> run_short_call(Transfer transfer, bool is_write);
  // `stream` may be null, and gets the latency.
  Task<Result> run_in_batch(Transfer transfer, bool is_write, Future<std::shared_ptr<Batch>> start,
                            TransferBatcher::Stream* stream);
  // `batch` is that of a write, which shares a loop with the others so that they can be combined.
  Task<Result> start_transfer(Transfer transfer, bool is_write, Batch* batch = nullptr);
  Task<Result> run_on_main_loop(Transfer transfer, bool is_write);
  Task<Result> run_parts(Transfer transfer, bool is_write, TransferParts parts);
  Task<Result> run_only_part(Transfer transfer, bool is_write, TransferPart part);
  Task<Result> write_ordered_parts(Transfer transfer, TransferParts parts);
  Task<Result> run_part(Transfer transfer, bool is_write, TransferPart part);

  ThreadedLoopGroup& group_;
  Clock& clock_;
  Duration timeout_;
  Client main_client_;
  IoThreads threads_;
  CallBatcher call_batcher_{clock_, timeout_};
  TransferBatcher transfer_batcher_{clock_, timeout_};
  std::vector<ThreadState> states_;
  std::optional<ThreadDemand> demand_;
  size_t active_count_;       // The loops from 1 to this index get new batches.
  size_t running_count_ = 0;  // Of the transfers and parts, on all loops.
  size_t batch_count_ = 0;
  size_t batch_index_ = kMainLoop;  // Of the loop that has got work in this iteration, if any.
  uint64_t batch_cost_ = 0;
  DeferredCall end_batch_;
  TaskGroup route_loads_;
};

}  // namespace ldfs
