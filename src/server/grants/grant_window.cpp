#include "server/grants/grant_window.h"

namespace ldfs {
namespace {

constexpr Duration kMinWindowTime = 100ms;
constexpr Duration kMinIdleTime = 20ms;
constexpr Duration kArrivalTimeResolution = 1ms;
constexpr Duration kMaxClientDelay = 250ms;
constexpr uint64_t kMaxWindowBytes = 96 * kMiB;
// A request for few bytes costs as much as this many more.
constexpr uint64_t kPieceOverheadBytes = 4 * kKiB;
// A batch takes at most this part of the window while other clients wait.
constexpr uint64_t kMinBatchesPerWindow = 4;
constexpr uint64_t kMinPiecesPerWindow = 8;
constexpr uint32_t kMaxExtraPieces = 16;
// A piece whose group is stalled stops counting after this many window times.
constexpr int kMaxWindowTimesInProgress = 3;
constexpr int kMaxWindowTimesInTransit = 5;
// The base latency rises after this many measurements with the smallest window.
constexpr size_t kSlowSampleCount = 4;
constexpr Duration kUsageCheckInterval = 500ms;
// Grants report a blocked job for this long after its last request.
constexpr Duration kBlockedJobReportTime = 500ms;
constexpr Duration kIdleTimeout = 2s;
// How far requests without grants can take a job ahead of the others, and its credit for them. The
// ranks of a small job all write to one stripe at a time.
constexpr uint64_t kUngrantedCreditWindows = 4;

}  // namespace

void GrantWindow::add_request(const RequestGrant& request, GrantHandler on_grant, TimePoint now) {
  const uint64_t piece_cost =
      std::min<uint64_t>(request.byte_count / request.piece_count, kMaxStripeSize) +
      kPieceOverheadBytes;
  const std::lock_guard lock(mutex_);
  advance_time(now);
  if (requests_.empty()) {
    usage_start_time_ = now;
    arrived_bytes_ = expired_bytes_ = 0;
  }
  if (requests_.empty() && last_grant_time_.load() < now - kIdleTimeout)
    reducer_.restart_measurement(now);
  mean_piece_cost_ = (7 * mean_piece_cost_ + piece_cost) / 8;
  if (request.has_blocked_job) reducer_.record_blocked_job(now);
  requests_.push_item(request.job, {request.piece_count, piece_cost, std::move(on_grant)},
                      get_window_bytes());
  backlog_.waiting_bytes += request.piece_count * piece_cost;
}

void GrantWindow::issue_grants(size_t loop_index, TimePoint now) {
  std::vector<std::pair<GrantHandler, Batch>> grants;
  std::unique_lock lock(mutex_);
  advance_time(now);
  const uint64_t granted_bytes = bytes_in_transit_.get_total();
  bytes_in_transit_.expire_amounts(get_min_grant_time(now));
  expired_bytes_ += granted_bytes - bytes_in_transit_.get_total();
  bytes_in_progress_.expire_amounts(now - kMaxWindowTimesInProgress * get_window_time());
  const auto window_bytes =
      static_cast<uint64_t>(reducer_.get_fraction() * static_cast<double>(get_window_bytes()));
  while (!requests_.empty()) {
    const uint64_t used_bytes = bytes_in_transit_.get_total() + bytes_in_progress_.get_total();
    if (used_bytes >= window_bytes) break;
    const Request& request = requests_.get_first_item();
    const uint64_t max_bytes = std::max(
        {window_bytes / kMinBatchesPerWindow, (window_bytes - used_bytes) / (requests_.size() + 1),
         std::min(requests_.get_first_item_credit(), window_bytes)});
    const auto max_count = static_cast<uint32_t>(max_bytes / request.piece_cost + 1);
    const uint32_t piece_count = std::min(max_count, request.piece_count);
    const uint32_t extra_count = std::min(max_count - piece_count, kMaxExtraPieces);
    bytes_in_transit_.add_amount(now, piece_count * request.piece_cost);
    backlog_.waiting_bytes -= request.piece_count * request.piece_cost;
    const Batch batch{piece_count, request.piece_cost, now, extra_count};
    if (last_granted_job_.exchange(requests_.get_first_job()) != requests_.get_first_job())
      job_change_time_ = now;
    last_grant_time_ = now;
    grants.emplace_back(requests_.pop_item(piece_count * request.piece_cost).on_grant, batch);
  }
  // Each stopped client in the queue would idle the disk in its turn. Only the others ask again.
  if (check_unused_grants(now)) {
    while (!requests_.empty()) grants.emplace_back(requests_.pop_item(0).on_grant, Batch{});
    backlog_.waiting_bytes = 0;
  }
  lock.unlock();
  for (auto& [on_grant, batch] : grants) on_grant(loop_index, batch);
}

GrantWindow::Piece GrantWindow::start_piece(Batch& batch, TimePoint now) {
  const bool is_extra = batch.piece_count == 0;
  --(is_extra ? batch.extra_count : batch.piece_count);
  const std::lock_guard lock(mutex_);
  const Piece piece{batch.piece_cost, batch.grant_time, now};
  // An idle server has no queue in its network, so the transit time is all the client's.
  const std::chrono::duration<double> receive_time(static_cast<double>(piece.cost) /
                                                   bytes_per_second_);
  if (!is_extra && bytes_in_progress_.get_total() == 0 &&
      now - last_arrival_time_.load() > kMinIdleTime + 2 * receive_time) {
    sample_idle_transit_time_ = std::min(now - batch.grant_time, kMaxClientDelay);
  }
  record_arrival(now);
  newest_arrived_grant_time_ = std::max(newest_arrived_grant_time_, batch.grant_time);
  if (!is_extra) bytes_in_transit_.remove_amount(batch.grant_time, piece.cost);
  bytes_in_progress_.add_amount(now, piece.cost);
  arrived_bytes_ += piece.cost;
  return piece;
}

void GrantWindow::cancel_pieces(Batch& batch) {
  batch.extra_count = 0;
  const std::lock_guard lock(mutex_);
  bytes_in_transit_.remove_amount(batch.grant_time,
                                  std::exchange(batch.piece_count, 0) * batch.piece_cost);
}

void GrantWindow::finish_piece(const Piece& piece, TimePoint now) {
  const std::lock_guard lock(mutex_);
  bytes_in_progress_.remove_amount(piece.arrival_time, piece.cost);
  sample_bytes_ += piece.cost;
  sample_min_latency_ = std::min(sample_min_latency_, now - piece.grant_time);
}

void GrantWindow::record_arrival(TimePoint now) {
  // The loops share this cache line, so most calls only read it.
  if (now > last_arrival_time_.load() + kArrivalTimeResolution) last_arrival_time_ = now;
}

bool GrantWindow::record_blocked_request(JobId job, uint64_t byte_count, TimePoint now) {
  const TimePoint other_job_time = job == last_granted_job_ ? job_change_time_ : last_grant_time_;
  if (other_job_time < now - kIdleTimeout) return false;
  const std::lock_guard lock(mutex_);
  sample_bytes_ += byte_count;
  const uint64_t window_bytes = get_window_bytes();
  const auto margin = static_cast<int64_t>(window_bytes / kMinBatchesPerWindow);
  const std::optional<int64_t> lead =
      requests_.charge_job(job, byte_count == 0 ? 0 : byte_count + kPieceOverheadBytes,
                           kUngrantedCreditWindows * window_bytes);
  // A job that uses its whole share needs no shorter queues.
  if (lead && *lead > -static_cast<int64_t>(window_bytes)) return *lead > margin;
  blocked_request_time_ = now;
  reducer_.record_blocked_job(now);
  return false;
}

bool GrantWindow::has_blocked_job(TimePoint now) const {
  return blocked_request_time_.load() > now - kBlockedJobReportTime;
}

Backlog GrantWindow::get_backlog(TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  return backlog_;
}

// Returns true at the end of an interval in which most grants have stayed unused.
bool GrantWindow::check_unused_grants(TimePoint now) {
  if (now < usage_start_time_ + kUsageCheckInterval) return false;
  const bool is_idle = arrived_bytes_ == 0 && bytes_in_progress_.get_total() == 0;
  usage_start_time_ = now;
  return std::exchange(expired_bytes_, 0) > std::exchange(arrived_bytes_, 0) || is_idle;
}

// A late client gives up its part of the window early, so that it does not idle the server. It is
// late if a later grant's pieces have overtaken its own, or if nothing arrives at all. Otherwise
// its pieces are in a queue of this server's network, which further grants would only lengthen.
TimePoint GrantWindow::get_min_grant_time(TimePoint now) const {
  const Duration window_time = get_window_time();
  if (last_arrival_time_.load() < now - window_time / 2) return now - window_time / 2;
  return std::max(newest_arrived_grant_time_ - window_time / 4,
                  now - kMaxWindowTimesInTransit * window_time);
}

// A slow disk or a distant backup needs a longer window to stay busy.
Duration GrantWindow::get_window_time() const {
  return std::clamp<Duration>(2 * base_latency_.load(), kMinWindowTime, 3s);
}

// A window of only a few large pieces would leave the disk or a link idle.
uint64_t GrantWindow::get_min_window_bytes() const {
  return std::max(min_window_bytes_,
                  kMinPiecesPerWindow * std::min(mean_piece_cost_, min_window_bytes_));
}

uint64_t GrantWindow::get_window_bytes() const {
  const std::chrono::duration<double> window_time = get_window_time();
  // At first, the finished bytes double the window in each round trip.
  const auto estimate = static_cast<uint64_t>(bytes_per_second_ * window_time.count());
  return std::min(std::max({estimate, is_slow_start_ ? sample_bytes_ : 0, get_min_window_bytes()}),
                  kMaxWindowBytes);
}

// A queue, here or at a backup, must not widen the window that causes it. So the base latency rises
// only if the server was idle while it waited for its clients, or when the window cannot shrink any
// further, and then not for a single stall.
void GrantWindow::update_base_latency(Duration min_latency) {
  if (min_latency == Duration::max()) return;
  const Duration idle_transit_time = std::exchange(sample_idle_transit_time_, {});
  if (get_window_bytes() > get_min_window_bytes()) {
    base_latency_ = std::min(std::max(base_latency_.load(), idle_transit_time), min_latency);
    slow_latencies_.clear();
    return;
  }
  slow_latencies_.push_back(min_latency);
  if (slow_latencies_.size() < kSlowSampleCount) return;
  base_latency_ = std::ranges::min(std::exchange(slow_latencies_, {}));
}

void GrantWindow::advance_time(TimePoint now) {
  if (now <= time_) return;  // Another loop has read the clock later.
  const Duration step = now - std::exchange(time_, now);
  if (!requests_.empty()) {
    backlog_.total_time += step;
    backlog_.byte_microseconds += backlog_.waiting_bytes * (step / 1us);
  }
  const Duration sample_time = now - sample_start_time_;
  if (sample_time < get_window_time()) return;
  const double rate = static_cast<double>(std::exchange(sample_bytes_, 0)) /
                      std::chrono::duration<double>(sample_time).count();
  // Without a backlog, the server could have been faster.
  const bool is_limit = 2 * (backlog_.total_time - sample_start_backlog_time_) > sample_time;
  if (rate > bytes_per_second_) {
    bytes_per_second_ += (rate - bytes_per_second_) / 2;
  } else if (is_limit && reducer_.get_fraction() == 1) {
    bytes_per_second_ += (rate - bytes_per_second_) / 4;
    is_slow_start_ = false;
  }
  reducer_.add_sample(rate, is_limit, now);
  update_base_latency(std::exchange(sample_min_latency_, Duration::max()));
  sample_start_time_ = now;
  sample_start_backlog_time_ = backlog_.total_time;
}

}  // namespace ldfs
