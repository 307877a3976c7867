#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>

#include "fuse/batch.h"
#include "runtime/future.h"

namespace ldfs {

// Starts the calls of ranks that access adjacent records together, so that they can share requests.
//
// A *stream* is the reads, or the writes, of one open file description. Streams form a *cohort* if
// their first calls start within kMaxGroupRequestBytes, and their later calls advance by the same
// stride. A call waits for the members that have yet to make the call with its index. That delays
// only ranks that are ahead, by a time that is proportional to the latency of the cohort's calls.
// See journal/combined-writes.md.
//
// It must outlive its streams.
class CallBatcher {
  struct Cohort;

 public:
  class Stream {
   public:
    Stream() = default;
    Stream(const Stream&) = delete;
    Stream& operator=(const Stream&) = delete;
    ~Stream();

   private:
    friend class CallBatcher;
    enum class State : uint8_t { kIdle, kWaiting, kRunning };

    std::shared_ptr<Cohort> cohort_;
    ByteRange origin_;  // The first range of the call with index 0.
    State state_ = State::kIdle;
    TimePoint state_time_;
    // Of the last call.
    uint64_t index_ = 0;
    uint64_t byte_count_ = 0;
    std::optional<Future<std::shared_ptr<Batch>>> batch_;  // Set in State::kWaiting.
  };

  // One call of a stream, from its arrival to its end.
  class Call {
   public:
    Call(CallBatcher& batcher, Stream& stream, const Capability& capability, bool is_write,
         std::span<const IoRange> ranges);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

    // If not, the call starts at once, and alone.
    bool should_wait() const { return should_wait_; }
    // For such a call. Returns null if it starts alone.
    Future<std::shared_ptr<Batch>> wait_for_batch();
    // For a call whose reply has preceded the destruction of this object.
    void set_end_time(std::optional<TimePoint> time) { end_time_ = time; }

   private:
    Clock& clock_;
    Stream* stream_ = nullptr;  // Null if the call does not count as one of its stream.
    bool should_wait_ = false;
    std::optional<TimePoint> end_time_;
  };

  // `timeout` is that of the calls.
  CallBatcher(Clock& clock, Duration timeout)
      : clock_(clock), max_latency_(compute_max_latency(timeout)) {}

 private:
  // The inode, whether the streams write, and the offset of the cohort's first call.
  using CohortIndex = std::multimap<std::tuple<InodeId, bool, uint64_t>, std::weak_ptr<Cohort>>;

  void join_cohort(Stream& stream, const Capability& capability, bool is_write, ByteRange origin);

  Clock& clock_;
  Duration max_latency_;
  CohortIndex cohorts_;
};

}  // namespace ldfs
