#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "protocol/grant_messages.h"
#include "runtime/clock.h"
#include "server/grants/expiring_sum.h"
#include "server/grants/fair_queue.h"
#include "server/grants/window_reducer.h"
#include "server/server_options.h"

namespace ldfs {

// What a server's clients have kept waiting. The counters run from the start of the process.
struct Backlog {
  uint64_t waiting_bytes = 0;
  // The time in which some client waited for a grant.
  Duration total_time{};
  // The integral of `waiting_bytes` over time. It wraps around.
  uint64_t byte_microseconds = 0;
};

// Decides when each client may send a batch of reads, or of writes, to one disk. Jobs get equal
// shares, a job's clients take turns, and the pieces in transit and in progress stay within a
// window of about 100 ms of work. All loops of the process share it, so it is thread-safe.
// journal/pipeline.md and journal/grant-window.md have the reasons for its rules.
class GrantWindow {
 public:
  struct Batch {
    uint32_t piece_count = 0;
    uint64_t piece_cost = 0;  // The mean, in bytes.
    TimePoint grant_time;
    // Further pieces that the client may send, if they have come since its request. They count
    // only from their arrival.
    uint32_t extra_count = 0;

    bool has_pieces() const { return piece_count + extra_count > 0; }
  };
  // A granted piece that has arrived.
  struct Piece {
    uint64_t cost = 0;
    TimePoint grant_time;
    TimePoint arrival_time;
  };
  // Runs inside issue_grants(), whose `loop_index` it gets. It may call this object. An empty batch
  // asks the client to repeat its request.
  using GrantHandler = absl::AnyInvocable<void(size_t loop_index, const Batch&)>;

  explicit GrantWindow(uint64_t min_window_bytes = ServerOptions().min_grant_window_bytes)
      : min_window_bytes_(min_window_bytes) {}

  void add_request(const RequestGrant& request, GrantHandler on_grant, TimePoint now);
  // Call it after any change, and every few milliseconds while a request waits.
  void issue_grants(size_t loop_index, TimePoint now);

  // Each takes pieces out of `batch`.
  Piece start_piece(Batch& batch, TimePoint now);
  void cancel_pieces(Batch& batch);

  void finish_piece(const Piece& piece, TimePoint now);
  // Of a request that needs no grant, but shares the network with those that do.
  void record_arrival(TimePoint now);
  // Of a finished request with Capability::is_job_blocked. It shortens the queues of other jobs.
  // Returns true instead if the job has exceeded its share.
  bool record_blocked_request(JobId job, uint64_t byte_count, TimePoint now);

  bool has_blocked_job(TimePoint now) const;
  Backlog get_backlog(TimePoint now);
  // The time in which the server finishes a full window.
  Duration get_window_time() const;

 private:
  struct Request {
    uint32_t piece_count = 0;
    uint64_t piece_cost = 0;
    GrantHandler on_grant;
  };

  bool check_unused_grants(TimePoint now);
  TimePoint get_min_grant_time(TimePoint now) const;
  uint64_t get_min_window_bytes() const;
  uint64_t get_window_bytes() const;
  void update_base_latency(Duration min_latency);
  void advance_time(TimePoint now);

  std::atomic<TimePoint> last_arrival_time_;
  // The shortest time from the grant of a piece to its reply.
  std::atomic<Duration> base_latency_{};

  std::atomic<TimePoint> blocked_request_time_ = TimePoint::min();
  std::atomic<JobId> last_granted_job_ = 0;
  std::atomic<TimePoint> last_grant_time_ = TimePoint::min();
  std::atomic<TimePoint> job_change_time_ = TimePoint::min();  // Of `last_granted_job_`.

  const uint64_t min_window_bytes_;
  std::mutex mutex_;  // Guards the members below.
  FairQueue<Request> requests_;
  ExpiringSum bytes_in_transit_;
  ExpiringSum bytes_in_progress_;
  uint64_t mean_piece_cost_ = 0;
  Backlog backlog_;
  TimePoint time_;
  TimePoint newest_arrived_grant_time_;
  // The granted bytes that have arrived and expired since `usage_start_time_`.
  TimePoint usage_start_time_;
  uint64_t arrived_bytes_ = 0;
  uint64_t expired_bytes_ = 0;

  // Initially 12.5 MB/s, with the default minimum. A window that is too large would not shrink
  // while no client waits, and would overflow the queue of a slow link.
  double bytes_per_second_ = 100e6 * static_cast<double>(min_window_bytes_) / (4 * kMiB);
  bool is_slow_start_ = true;  // Until `bytes_per_second_` first falls.
  WindowReducer reducer_;
  // The shortest latency of each recent measurement that had the smallest window.
  std::vector<Duration> slow_latencies_;
  // The present measurement of `bytes_per_second_`.
  TimePoint sample_start_time_;
  Duration sample_start_backlog_time_{};
  uint64_t sample_bytes_ = 0;
  Duration sample_idle_transit_time_{};
  Duration sample_min_latency_ = Duration::max();
};

}  // namespace ldfs
