#include "server/read/read_memory.h"

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr uint64_t kMinShareBytes = kMiB;
// Longer than two retransmissions of a lost packet.
constexpr Duration kStallTimeout = 1s;
// A close makes the connection's writes late, so it waits as long as the client does for
// keepalives.
constexpr Duration kWriterStallTimeout = 10s;
constexpr Duration kSlowReplyTime = 1s;
// Much shorter, because a slow session holds less, which then leaves sooner.
constexpr Duration kFastReplyTime = 250ms;
// How long a slow session counts as such after its last reply.
constexpr Duration kSlowSessionRetention = 10s;
// A connection does not announce that it has sent its replies.
constexpr Duration kWaitingPollInterval = 1ms;
constexpr Duration kIdlePollInterval = 100ms;

}  // namespace

ReadMemory::Reservation::Reservation(ReadMemory& memory, Account& account, uint64_t size)
    : memory_(memory), account_(account), size_(size) {
  ++account_.reservation_count;
}

ReadMemory::Reservation::~Reservation() {
  --account_.reservation_count;
  if (!is_granted_) {
    memory_.waiter_count_ -= account_.waiters.remove(this);
    return;
  }
  account_.reserved_bytes -= size_;
  account_.reply_bytes += reply_size_;
  memory_.used_bytes_ = memory_.used_bytes_ - size_ + reply_size_;
  if (memory_.waiter_count_ > 0) memory_.serving_.schedule();
}

ReadMemory::ReadMemory(Clock& clock, uint64_t limit_bytes)
    : clock_(clock),
      limit_bytes_(limit_bytes),
      serving_(clock, [this] { serve_waiters(); }),
      timer_(clock) {}

Task<std::unique_ptr<ReadMemory::Reservation>> ReadMemory::reserve_bytes(const Session& session,
                                                                         uint64_t size) {
  Account& account = accounts_.try_emplace(session.id, session.connection).first->second;
  if (!timer_.is_pending()) timer_.start(kIdlePollInterval, [this] { serve_waiters(); });
  release_sent_replies(account);
  auto reservation = std::make_unique<Reservation>(*this, account, size);
  if (waiter_count_ == 0 && !account.is_slow && has_share(account, size) && has_memory(size)) {
    grant_reservation(*reservation);
  } else {
    hit_probe<"server.read_waits_for_memory">();
    account.waiters.push_back(reservation.get());
    ++waiter_count_;
    serving_.schedule();
    co_await reservation->grant_.emplace(clock_);
  }
  co_return session.connection->is_closed() ? nullptr : std::move(reservation);
}

void ReadMemory::release_sent_replies(Account& account) {
  if (account.reply_bytes == 0) return;
  const uint64_t unsent_bytes =
      account.connection->is_closed() ? 0 : account.connection->get_unsent_bytes();
  if (std::exchange(account.unsent_bytes, unsent_bytes) != unsent_bytes) {
    account.progress_time = clock_.now();
  }
  const uint64_t sent_bytes = account.reply_bytes - std::min(unsent_bytes, account.reply_bytes);
  account.reply_bytes -= sent_bytes;
  used_bytes_ -= sent_bytes;
  update_sample(account, sent_bytes);
}

void ReadMemory::update_sample(Account& account, uint64_t sent_bytes) {
  const TimePoint now = clock_.now();
  if (account.sample_bytes == 0) account.sample_time = now;
  const Duration elapsed_time = now - account.sample_time;
  account.is_slow |= elapsed_time >= kSlowReplyTime;
  if (sent_bytes < account.sample_bytes) {
    account.sample_bytes -= sent_bytes;
    return;
  }
  if (account.sample_bytes != 0 && elapsed_time < kFastReplyTime) account.is_slow = false;
  account.sample_bytes = account.reply_bytes;
  account.sample_time = now;
}

bool ReadMemory::has_share(const Account& account, uint64_t size) const {
  const uint64_t held_bytes = account.reserved_bytes + account.reply_bytes;
  return held_bytes == 0 ||
         held_bytes + size <= std::max(kMinShareBytes, limit_bytes_ / (accounts_.size() + 1));
}

void ReadMemory::grant_reservation(Reservation& reservation) {
  reservation.is_granted_ = true;
  reservation.account_.reserved_bytes += reservation.size_;
  used_bytes_ += reservation.size_;
  if (!reservation.grant_) return;
  reservation.account_.waiters.pop_front();
  --waiter_count_;
  reservation.grant_->set_value(true);
}

void ReadMemory::serve_waiters() {
  for (auto next = accounts_.begin(); next != accounts_.end();) {
    Account& account = next->second;
    release_sent_replies(account);
    while (!account.waiters.empty() && account.connection->is_closed()) {
      account.waiters.front()->size_ = 0;
      grant_reservation(*account.waiters.front());
    }
    const bool is_idle =
        account.reply_bytes == 0 && account.reservation_count == 0 &&
        (!account.is_slow || clock_.now() >= account.sample_time + kSlowSessionRetention);
    next = is_idle ? accounts_.erase(next) : std::next(next);
  }
  if (!grant_in_turns()) close_stalled_connections();
  if (accounts_.empty()) return;
  timer_.start(waiter_count_ > 0 ? kWaitingPollInterval : kIdlePollInterval,
               [this] { serve_waiters(); });
}

ReadMemory::SessionQueue ReadMemory::list_waiting_sessions(uint64_t first_session_id) {
  SessionQueue queue;
  auto next = accounts_.lower_bound(first_session_id);
  for (size_t count = 0; count < accounts_.size(); ++count, ++next) {
    if (next == accounts_.end()) next = accounts_.begin();
    if (!next->second.waiters.empty()) queue.emplace_back(next->first, &next->second);
  }
  return queue;
}

bool ReadMemory::grant_in_turns() {
  uint64_t slow_bytes = 0;
  for (const auto& [session_id, account] : accounts_) {
    if (account.is_slow) slow_bytes += account.reserved_bytes + account.reply_bytes;
  }
  SessionQueue turns = list_waiting_sessions(next_session_id_);
  // Each turn of a slow session goes to the front of `slow_queue`, which keeps that position while
  // slow sessions are at their limit. `turns` never has more slow sessions than `slow_queue`.
  SessionQueue slow_queue = list_waiting_sessions(next_slow_session_id_);
  std::erase_if(slow_queue, [](const auto& entry) { return !entry.second->is_slow; });
  bool has_served_all = true;
  for (; !turns.empty(); turns.pop_front()) {
    const auto turn = turns.front();
    const bool is_slow = turn.second->is_slow;
    const auto [session_id, account] = is_slow ? slow_queue.front() : turn;
    Reservation& reservation = *account->waiters.front();
    if (!has_share(*account, reservation.size_)) {
      if (is_slow) slow_queue.pop_front();
      continue;
    }
    if (is_slow) {
      next_slow_session_id_ = session_id;
      if (slow_bytes != 0 && slow_bytes + reservation.size_ > limit_bytes_ / 2) {
        has_served_all = false;
        continue;
      }
    }
    next_session_id_ = turn.first;
    if (!has_memory(reservation.size_)) return false;
    ++next_session_id_;
    if (is_slow) {
      ++next_slow_session_id_;
      slow_bytes += reservation.size_;
      slow_queue.pop_front();
    }
    grant_reservation(reservation);
    if (account->waiters.empty()) continue;
    turns.push_back(turn);
    if (is_slow) slow_queue.emplace_back(session_id, account);
  }
  return has_served_all;
}

void ReadMemory::close_stalled_connections() {
  const TimePoint now = clock_.now();
  for (const auto& [session_id, account] : accounts_) {
    const Duration timeout =
        account.connection->has_written() ? kWriterStallTimeout : kStallTimeout;
    if (account.reply_bytes == 0 || now - account.progress_time < timeout) continue;
    hit_probe<"server.stalled_reader_closed">();
    account.connection->close();
  }
}

}  // namespace ldfs
