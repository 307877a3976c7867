#include "server/grants/grant_service.h"

#include "common/probe.h"
#include "protocol/data_messages.h"

namespace ldfs {
namespace {

constexpr Duration kExpiryCheckInterval = 5ms;
// While more pieces of a batch are in progress, its replies wait for this long or for this many.
constexpr Duration kMaxReplyDelay = 20ms;
constexpr size_t kMaxDelayedReplies = 32;
constexpr size_t kMaxJobsPerConnection = 1024;
constexpr Duration kIdleAccountTimeout = 1s;

uint32_t count_pieces(const Frame& frame) {
  if (frame.type != MessageType::kWrite) return 1;
  const auto prefix = decode<WriteRequestPrefix>(frame.body);
  return prefix.ok() ? prefix->piece_count : 1;
}

}  // namespace

class GrantService::RunningPiece {
 public:
  RunningPiece(std::weak_ptr<GrantService> service, AccountId account_id, GrantWindow::Piece piece,
               std::shared_ptr<void> reservation)
      : service_(std::move(service)),
        account_id_(std::move(account_id)),
        piece_(piece),
        reservation_(std::move(reservation)) {}
  RunningPiece(const RunningPiece&) = delete;
  RunningPiece& operator=(const RunningPiece&) = delete;
  ~RunningPiece() {
    if (const auto service = service_.lock()) service->finish_piece(account_id_, piece_);
  }

 private:
  std::weak_ptr<GrantService> service_;
  AccountId account_id_;
  GrantWindow::Piece piece_;
  std::shared_ptr<void> reservation_;
};

GrantService::GrantService(LoopGroup& loops, size_t loop_index,
                           std::shared_ptr<GrantScheduler> scheduler, bool is_read)
    : loops_(loops),
      loop_index_(loop_index),
      clock_(loops.get_runtime(loop_index).clock),
      scheduler_(std::move(scheduler)),
      window_(scheduler_->get_window(is_read)),
      is_read_(is_read),
      issuing_(clock_, [this] { issue_grants(); }),
      timer_(clock_) {}

std::ranges::subrange<GrantService::Accounts::iterator> GrantService::find_accounts(
    uint64_t connection_id) {
  return {accounts_.lower_bound({connection_id, 0}), accounts_.lower_bound({connection_id + 1, 0})};
}

void GrantService::remove_idle_accounts(uint64_t connection_id) {
  auto position = find_accounts(connection_id).begin();
  while (position != accounts_.end() && position->first.first == connection_id) {
    const Account& account = position->second;
    // The window forgets the pieces of an old grant by itself.
    const bool is_idle = !account.request_id && account.running_count == 0 &&
                         clock_.now() > account.batch.grant_time + kIdleAccountTimeout;
    position = is_idle ? accounts_.erase(position) : std::next(position);
  }
}

Status GrantService::handle_request(const SharedConnection& connection, uint64_t request_id,
                                    const RequestGrant& request) {
  const AccountId id{connection.id, request.job};
  if (!accounts_.contains(id)) {
    remove_idle_accounts(connection.id);
    if (std::cmp_greater_equal(std::ranges::distance(find_accounts(connection.id)),
                               kMaxJobsPerConnection))
      return make_error(EINVAL, "the connection has {} active jobs", kMaxJobsPerConnection);
  }
  Account& account = accounts_[id];
  if (account.request_id) return make_error(EINVAL, "an earlier RequestGrant is unanswered");
  account.connection = connection.connection;
  account.request_id = request_id;
  account.request_time = clock_.now();
  window_.cancel_pieces(account.batch);
  auto on_grant = [&loops = loops_, own_loop = loop_index_, weak_self = weak_from_this(), id](
                      size_t loop_index, const GrantWindow::Batch& batch) {
    loops.send(loop_index, own_loop, [weak_self, id, batch] {
      if (const auto self = weak_self.lock()) self->send_grant(id, batch);
    });
  };
  window_.add_request(request, std::move(on_grant), clock_.now());
  ++waiting_count_;
  issuing_.schedule();
  return OkStatus();
}

void GrantService::issue_grants() {
  window_.issue_grants(loop_index_, clock_.now());
  if (waiting_count_ == 0 || timer_.is_pending()) return;
  const TimePoint now = clock_.now();
  timer_.start(get_aligned_deadline(now, kExpiryCheckInterval) - now, [this] {
    announce_handover();
    issue_grants();
  });
}

void GrantService::announce_handover() {
  const Revision revision = scheduler_->get_handover_revision();
  if (std::exchange(announced_revision_, revision) == revision) return;
  for (const auto& [id, account] : accounts_) {
    if (!account.request_id) continue;
    hit_probe<"server.handover_announced">();
    account.connection->send(HandoverNotice{revision});
  }
}

void GrantService::send_grant(AccountId id, GrantWindow::Batch batch) {
  if (--waiting_count_ == 0) timer_.cancel();
  const auto found = accounts_.find(id);
  if (found == accounts_.end()) {
    window_.cancel_pieces(batch);
    issuing_.schedule();
    return;
  }
  hit_probe<"server.batch_granted">();
  Account& account = found->second;
  account.batch = batch;
  account.connection->set_flush_delay(0s);
  account.connection->send_reply(
      std::exchange(account.request_id, {}).value_or(0),
      Grant{batch.piece_count + batch.extra_count, scheduler_->get_handover_revision(),
            window_.has_blocked_job(clock_.now()), clock_.now() - account.request_time});
}

// The piece's job is not decoded here, so it counts for any job of its connection that expects one.
void GrantService::handle_piece(uint64_t connection_id, Frame& frame) {
  const auto accounts = find_accounts(connection_id);
  const auto found = std::ranges::max_element(accounts, {}, [](const auto& entry) {
    return std::pair(entry.second.batch.piece_count > 0, entry.second.batch.extra_count > 0);
  });
  const bool is_granted = !accounts.empty() && found->second.batch.has_pieces() &&
                          (frame.type == MessageType::kRead) == is_read_;
  if (!accounts.empty())
    found->second.connection->set_flush_delay(is_granted ? kMaxReplyDelay : 0s);
  if (!is_granted) {
    window_.record_arrival(frame.arrival_time);
    return;
  }
  Account& account = found->second;
  ++account.running_count;
  GrantWindow::Piece piece = window_.start_piece(account.batch, frame.arrival_time);
  for (uint32_t count = count_pieces(frame); count > 1 && account.batch.has_pieces(); --count) {
    piece.cost += window_.start_piece(account.batch, frame.arrival_time).cost;
  }
  frame.reservation = std::make_shared<RunningPiece>(weak_from_this(), found->first, piece,
                                                     std::move(frame.reservation));
}

void GrantService::finish_piece(AccountId id, const GrantWindow::Piece& piece) {
  window_.finish_piece(piece, clock_.now());
  issuing_.schedule();
  const auto found = accounts_.find(id);
  if (found == accounts_.end()) return;
  Account& account = found->second;
  if (--account.running_count == 0) {
    account.finished_count = 0;
    // Extra pieces directly follow the announced ones.
    if (account.batch.piece_count == 0) account.batch.extra_count = 0;
    account.connection->set_flush_delay(0s);
  } else if (++account.finished_count % kMaxDelayedReplies == 0) {
    account.connection->flush_delayed_frames();
  }
}

void GrantService::fail_requests(const Status& error) {
  for (const auto& [id, account] : accounts_) {
    account.connection->set_flush_delay(0s);
    account.connection->send_error(account.request_id.value_or(0), error);
  }
}

void GrantService::handle_close(uint64_t connection_id) {
  const auto accounts = find_accounts(connection_id);
  for (auto& [id, account] : accounts) window_.cancel_pieces(account.batch);
  accounts_.erase(accounts.begin(), accounts.end());
}

}  // namespace ldfs
