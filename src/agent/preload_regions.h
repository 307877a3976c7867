#pragma once

#include <absl/container/flat_hash_map.h>

#include "agent/preload_queue.h"
#include "common/file_descriptor.h"
#include "preload/protocol.h"
#include "runtime/event_loop.h"

namespace ldfs {

// The shared memory of one process.
class PreloadRegion {
 public:
  PreloadRegion(Clock& clock, std::shared_ptr<char> memory)
      : clock_(clock), memory_(std::move(memory)) {}

  const std::shared_ptr<char>& get_memory() const { return memory_; }
  // `index` is below preload::kSlotCount.
  char* get_slot(size_t index) const { return memory_.get() + index * preload::kSlotStride; }
  preload::QueueControl& get_control(size_t index) const {
    return preload::get_queue_control(get_slot(index));
  }
  PreloadQueue& get_queue(size_t index);

 private:
  Clock& clock_;
  std::shared_ptr<char> memory_;
  std::array<std::unique_ptr<PreloadQueue>, preload::kSlotCount> queues_;
};

// Gives a shared memory region to each process that uses the preload library, and drops it when the
// process has exited or, after exec(), attaches again.
class PreloadRegions {
 public:
  explicit PreloadRegions(EventLoop& loop)
      : loop_(loop), exit_check_timer_(loop.get_runtime().clock) {}

  // Maps the memory that `thread_id` of `process_id` offers; see preload::kAttach.
  Status attach_offered_region(pid_t process_id, pid_t thread_id,
                               const preload::RegionOffer& offer);
  // Starts listening on first use.
  StatusOr<preload::Endpoint> open_endpoint();
  // Checks a step that has arrived on `file`, and returns its region, which stays mapped while the
  // pointer exists.
  StatusOr<std::shared_ptr<PreloadRegion>> find_region(const preload::QueueStep& step,
                                                       const AgentFile& file) const;
  // Returns a test of whether the thread that has made `announcement` is still in that call, or
  // null if it holds no slot. The test keeps the region mapped.
  LivenessCheck make_call_check(const preload::WriteAnnouncement& announcement) const;
  // Drops all regions, which cancels the transfers of their queues.
  void detach_processes();

 private:
  void accept_connection();
  Status attach_connected_process(int connection);
  // Replaces the region of process `pid`.
  Status add_region(pid_t pid, const preload::RegionToken& token,
                    const std::shared_ptr<PreloadRegion>& region);
  void detach_process(pid_t pid);
  void schedule_exit_check();

  EventLoop& loop_;
  preload::Endpoint endpoint_;
  FileDescriptor listener_;
  std::unique_ptr<Watch> listener_watch_;
  absl::flat_hash_map<pid_t, preload::RegionToken> processes_;
  absl::flat_hash_map<preload::RegionToken, std::shared_ptr<PreloadRegion>> regions_;
  Timer exit_check_timer_;
};

}  // namespace ldfs
