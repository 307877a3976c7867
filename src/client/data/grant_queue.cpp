#include "client/data/grant_queue.h"

#include <algorithm>

#include "client/data/pieces.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// More than one grant covers.
constexpr uint32_t kMaxAnnouncedPieces = 1024;
constexpr Duration kMaxExpectedSilence = 3s;
// After a piece with at most this latency, a short batch needs no grant, which saves two messages
// where the clients are the bottleneck. After a slower one every piece needs a grant: the first
// pieces of thousands of clients would exceed the window, and each would be a message of its own.
constexpr Duration kMaxIdleLatency = 50ms;
constexpr Duration kLatencyLifetime = 5s;
constexpr uint64_t kMaxUngrantedBytes = 320 * kKiB;
constexpr Duration kYieldTime = 500ms;

}  // namespace

GrantQueue::GrantQueue(Clock& clock, ServerPool& pool, GrantedJob& job, ServerId server,
                       bool is_read)
    : clock_(clock),
      pool_(pool),
      job_(job),
      server_(server),
      is_read_(is_read),
      combiner_(clock, server),
      requesting_(clock, [this] {
        combiner_.send_pieces();
        request_grant();
      }) {}

GrantQueue::Permit GrantQueue::try_acquire_permit(const Piece& piece) {
  const bool is_latency_known = clock_.now() < latency_expiry_time_;
  if (piece.has_neighbors || !waiters_.empty() || clock_.now() < job_.yield_end_time ||
      pool_.has_exceeded_share(job_.id) || (is_latency_known && is_server_busy_))
    return nullptr;
  const uint64_t piece_count = permit_.use_count();  // With this piece.
  const bool is_short_batch =
      piece_count * std::max(piece.byte_count, kMinOperationBytes) <= kMaxUngrantedBytes;
  return piece_count == 1 || (is_short_batch && is_latency_known) ? permit_ : nullptr;
}

void GrantQueue::record_latency(Duration latency) {
  is_server_busy_ = latency > kMaxIdleLatency;
  latency_expiry_time_ = clock_.now() + kLatencyLifetime;
}

Task<GrantQueue::Permit> GrantQueue::wait_for_permit(Piece piece, TimePoint deadline,
                                                     Future<bool> is_granted) {
  Permit permit = permit_;
  Waiter waiter{.byte_count = piece.byte_count,
                .deadline = deadline,
                .is_granted = is_granted,
                .stripe = piece.stripe};
  waiters_.insert(waiters_.end(), waiter);
  waiters_by_stripe_.insert(waiter);
  if (!request_time_) requesting_.schedule();
  co_return co_await is_granted ? std::move(permit) : nullptr;
}

void GrantQueue::request_grant() {
  if (request_time_ || waiters_.empty()) return;
  RequestGrant request{
      .is_read = is_read_, .job = job_.id, .has_blocked_job = clock_.now() < job_.yield_end_time};
  for (const Waiter& waiter : waiters_) {
    request.byte_count += waiter.byte_count;
    if (++request.piece_count == kMaxAnnouncedPieces) break;
  }
  request_time_ = clock_.now();
  pool_.get_connection(server_)->start_call(
      request, [this](const StatusOr<Grant>& grant) { handle_reply(grant); },
      Destination::make(server_));
}

void GrantQueue::handle_reply(const StatusOr<Grant>& grant) {
  if (pool_.get_connection(server_)->is_closed()) return;  // handle_disconnect() follows.
  if (grant.ok() && request_time_) {
    pool_.record_transit_time(
        server_, clock_.now() - *request_time_ - std::max<Duration>(grant->queue_time, 0s));
  }
  if (grant.ok() && grant->has_blocked_job) job_.yield_end_time = clock_.now() + kYieldTime;
  if (!grant.ok() || grant->handover_revision <= pool_.get_routes().get_revision()) {
    // A server that is out of service tells each piece where to go.
    use_grant(grant.ok() ? grant->piece_count : SIZE_MAX);
    return;
  }
  hit_probe<"client.routes_updated_before_batch">();
  // The reply releases the pieces whose groups have moved, and may close the connection.
  pool_.query_routes(
      server_, 0s,
      [this, connection = pool_.get_connection(server_).get(), count = grant->piece_count] {
        if (!connection->is_closed()) use_grant(count);
      });
}

void GrantQueue::use_grant(size_t piece_count) {
  last_wait_time_ = clock_.now() - std::exchange(request_time_, {}).value_or(clock_.now());
  release_waiters(piece_count, /*is_granted=*/true);
  // It runs after the released pieces, so the next request follows them in the same socket write.
  requesting_.schedule();
}

void GrantQueue::handle_disconnect() {
  request_time_.reset();
  release_waiters(SIZE_MAX, /*is_granted=*/false);
}

void GrantQueue::release_waiters(size_t count, bool is_granted) {
  for (std::optional<GroupId> group; count > 0 && !waiters_.empty();) {
    const auto next = group ? waiters_by_stripe_.lower_bound({*group}) : waiters_by_stripe_.end();
    const bool continues_group = next != waiters_by_stripe_.end() && next->stripe.group == group;
    const StripeId stripe = (continues_group ? *next : *waiters_.begin()).stripe;
    auto [position, end] = waiters_by_stripe_.equal_range(stripe);
    // The next grant takes this stripe whole.
    if (group && std::cmp_greater(std::distance(position, end), count)) return;
    group = stripe.group;
    while (position != end && count > 0) {
      Waiter& waiter = *position++;
      if (!waiter.is_granted.is_ready()) --count;
      waiter.is_granted.set_value(is_granted);
      waiter.unlink();
      waiter.stripe_hook.unlink();
    }
  }
}

bool GrantQueue::is_grant_overdue(Duration min_silence) const {
  if (!request_time_) return false;
  const Duration wait_time = clock_.now() - *request_time_;
  const Duration silence = std::min(wait_time, pool_.get_connection(server_)->get_idle_time());
  // A keepalive's answer ends the silence, so the checks of a long first wait back off.
  const Duration expected_silence = std::max(2 * last_wait_time_, wait_time - silence);
  return silence >
         std::clamp(expected_silence, min_silence, std::max(min_silence, kMaxExpectedSilence));
}

}  // namespace ldfs
