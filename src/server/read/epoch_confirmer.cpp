#include "server/read/epoch_confirmer.h"

#include <absl/algorithm/container.h>

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr Duration kConfirmTimeout = 2s;
// Two, so that a read seldom waits for the round trip of an earlier one.
constexpr size_t kMaxCallsPerPeer = 2;
// A request that more reads share saves little.
constexpr size_t kMaxDelayedReads = 16;
// Reads retry more often than this, so after such a pause none is waiting for the peer.
constexpr Duration kSilenceExpiry = 500ms;

}  // namespace

EpochConfirmer::EpochConfirmer(ServerContext& context, GroupTable& groups)
    : context_(context),
      groups_(groups),
      channels_(context, groups),
      sending_(context.runtime.clock, [this] { send_batches(); }),
      timer_(context.runtime.clock) {}

bool EpochConfirmer::Peer::is_awaited(TimePoint now) const {
  return call_count > 0 || (failure_time && now - *failure_time < kSilenceExpiry);
}

EpochConfirmer::Confirmation EpochConfirmer::start_confirmation(GroupId group, Options options) {
  const GroupEntry& entry = groups_.get_entry(group);
  if (const auto [epoch, start_time] = confirmed_epochs_[group];
      epoch == entry.epoch && start_time > options.max_start_time) {
    hit_probe<"server.confirmation_reused">();
    return {group, epoch, start_time};
  }
  const TimePoint now = context_.now();
  // The requests to all peers then leave in one iteration.
  const TimePoint send_time =
      options.max_delay > 0s ? get_aligned_deadline(now, options.max_delay) : TimePoint::min();
  Confirmation confirmation{group, entry.epoch, now};
  for (const Member& member : entry.members) {
    if (member == context_.self) continue;
    std::shared_ptr<Batch>& batch = peers_[member.server].next_batch;
    if (!batch) batch = std::make_shared<Batch>();
    const EpochConfirmation item{group, entry.epoch, member.boot_id};
    if (!absl::c_linear_search(batch->request.epochs, item)) batch->request.epochs.push_back(item);
    confirmation.batches.push_back(batch);
    batch->send_time = ++batch->read_count < kMaxDelayedReads
                           ? std::min(batch->send_time, send_time)
                           : TimePoint::min();
    schedule_sending(batch->send_time);
  }
  return confirmation;
}

void EpochConfirmer::schedule_sending(TimePoint send_time) {
  if (send_time == TimePoint::min()) {
    sending_.schedule();
  } else if (!timer_.is_pending() || send_time < timer_deadline_) {
    hit_probe<"server.confirmation_delayed">();
    timer_deadline_ = send_time;
    timer_.start(std::max(send_time - context_.now(), Duration::zero()),
                 [this] { send_batches(); });
  }
}

void EpochConfirmer::send_batches() {
  const TimePoint now = context_.now();
  for (auto& [server, peer] : peers_) {
    if (!peer.next_batch || peer.call_count >= kMaxCallsPerPeer) continue;
    if (peer.next_batch->send_time > now) {
      schedule_sending(peer.next_batch->send_time);
    } else {
      tasks_.spawn(send_batch(server, std::move(peer.next_batch)));
    }
  }
}

Task<> EpochConfirmer::send_batch(ServerId server, std::shared_ptr<Batch> batch) {
  Peer& peer = peers_[server];
  if (!peer.is_awaited(context_.now())) peer.silent_since = context_.now();
  ++peer.call_count;
  batch->reply = co_await channels_.call(server, batch->request, kConfirmTimeout);
  --peer.call_count;
  if (batch->reply->ok()) {
    peer.silent_since = context_.now();
    peer.failure_time.reset();
    ++peer.answer_count;
  } else {
    peer.failure_time = context_.now();
  }
  for (const EpochConfirmation& item : batch->request.epochs) {
    groups_.get_state(item.group).changed.notify_all();
  }
  if (peer.next_batch) sending_.schedule();
}

Task<bool> EpochConfirmer::wait_for_confirmation(Confirmation confirmation) {
  const GroupId group = confirmation.group;
  for (const auto& batch : confirmation.batches) {
    while (!batch->reply) {
      if (!groups_.is_active(group, confirmation.epoch)) co_return false;
      co_await groups_.get_state(group).changed.wait();
    }
    const StatusOr<ConfirmEpochsReply>& reply = *batch->reply;
    if (!reply.ok()) co_return false;
    if (absl::c_linear_search(reply->refused_groups, group)) {
      hit_probe<"server.confirmation_refused">();
      co_return false;
    }
  }
  std::pair<Epoch, TimePoint>& confirmed = confirmed_epochs_[group];
  confirmed = std::max(confirmed, {confirmation.epoch, confirmation.start_time});
  co_return groups_.is_active(group, confirmation.epoch);
}

void EpochConfirmer::report_stalls(PeerReports& reports) const {
  const TimePoint now = context_.now();
  for (const auto& [server, peer] : peers_) {
    reports[server].confirmation_count = peer.answer_count;
    if (!peer.is_awaited(now)) continue;
    PeerReport& report = reports[server];
    report.read_stall_time = now - peer.silent_since;
    report.stall_time = std::max(report.stall_time, report.read_stall_time);
  }
}

}  // namespace ldfs
