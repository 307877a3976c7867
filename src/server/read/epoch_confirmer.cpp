#include "server/read/epoch_confirmer.h"

#include <absl/algorithm/container.h>

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr Duration kConfirmTimeout = 2s;
// Two, so that a read seldom waits for the round trip of an earlier one.
constexpr size_t kMaxCallsPerPeer = 2;
// Reads retry more often than this, so after such a pause none is waiting for the peer.
constexpr Duration kSilenceExpiry = 500ms;

}  // namespace

EpochConfirmer::EpochConfirmer(ServerContext& context, GroupTable& groups)
    : context_(context),
      groups_(groups),
      channels_(context, groups),
      sending_(context.runtime.clock, [this] { send_batches(); }) {}

bool EpochConfirmer::Peer::is_awaited(TimePoint now) const {
  return call_count > 0 || (failure_time && now - *failure_time < kSilenceExpiry);
}

EpochConfirmer::Confirmation EpochConfirmer::start_confirmation(GroupId group) {
  const GroupEntry& entry = groups_.get_entry(group);
  Confirmation confirmation{group, entry.epoch};
  for (const Member& member : entry.members) {
    if (member == context_.self) continue;
    std::shared_ptr<Batch>& batch = peers_[member.server].next_batch;
    if (!batch) batch = std::make_shared<Batch>();
    const EpochConfirmation item{group, entry.epoch, member.boot_id};
    if (!absl::c_linear_search(batch->request.epochs, item)) batch->request.epochs.push_back(item);
    confirmation.batches.push_back(batch);
    sending_.schedule();
  }
  return confirmation;
}

void EpochConfirmer::send_batches() {
  for (auto& [server, peer] : peers_) {
    if (peer.next_batch && peer.call_count < kMaxCallsPerPeer) {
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
