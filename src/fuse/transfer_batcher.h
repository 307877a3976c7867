#pragma once

#include <list>
#include <memory>
#include <span>

#include "fuse/batch.h"
#include "runtime/future.h"

namespace ldfs {

// As CallBatcher, for the concurrent transfers of long calls, which arrive in the order of their
// offsets. Calls form a cohort if they start within kMaxGroupRequestBytes. A transfer waits until
// all members have reached its offset, and those that start in one stripe are a batch. So the
// windows of neighboring ranks slide together, and the last rank's is always in flight.
//
// It must outlive its streams.
class TransferBatcher {
  struct Cohort;

 public:
  // The long reads, or writes, of one open file description.
  class Stream {
   public:
    Stream() = default;
    Stream(const Stream&) = delete;
    Stream& operator=(const Stream&) = delete;
    ~Stream() { leave_cohort(); }

    // `latency` is that of a transfer, without its wait.
    void record_latency(Duration latency);
    // Call it after the last transfer of a call has been added.
    void leave_cohort();

   private:
    friend class TransferBatcher;

    std::shared_ptr<Cohort> cohort_;
    ByteRange origin_;
    uint64_t offset_ = 0;  // Of the last transfer.
    TimePoint activity_time_;
  };

  // `timeout` is that of the calls.
  TransferBatcher(Clock& clock, Duration timeout)
      : clock_(clock), max_latency_(compute_max_latency(timeout)) {}

  // Returns nothing if the transfer starts at once. The batch is null if it has no other transfer.
  std::optional<Future<std::shared_ptr<Batch>>> add_transfer(Stream& stream,
                                                             const Capability& capability,
                                                             bool is_write,
                                                             std::span<const IoRange> ranges);

 private:
  void join_cohort(Stream& stream, const Capability& capability, bool is_write, ByteRange origin);

  Clock& clock_;
  Duration max_latency_;
  std::list<std::weak_ptr<Cohort>> cohorts_;
};

}  // namespace ldfs
