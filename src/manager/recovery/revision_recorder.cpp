#include "manager/recovery/revision_recorder.h"

#include <algorithm>
#include <set>

namespace ldfs {
namespace {

constexpr Duration kRetryDelay = 100ms;

Task<> raise_revision(ServerMonitor& monitor, ServerId server, Revision revision,
                      absl::AnyInvocable<void(bool is_stored)> on_result) {
  on_result((co_await monitor.call(server, RaiseStoreRevisionRequest{revision})).ok());
}

}  // namespace

RevisionRecorder::RevisionRecorder(Clock& clock, const ManagerOptions& options,
                                   PlacementStore& store, ServerMonitor& monitor,
                                   const HistoryGuard& history_guard)
    : clock_(clock),
      options_(options),
      store_(store),
      monitor_(monitor),
      history_guard_(history_guard) {
  tasks_.spawn(run_rounds());
}

Task<> RevisionRecorder::record_revision(RecordLevel level) {
  const auto index = static_cast<size_t>(level);
  const uint64_t round = requested_rounds_[index] = started_round_ + 1;
  round_requested_.notify_all();
  while (finished_rounds_[index] < round) co_await round_finished_.wait();
}

bool RevisionRecorder::has_waiters() const {
  return !std::ranges::equal(requested_rounds_, finished_rounds_, std::less_equal());
}

Task<> RevisionRecorder::run_rounds() {
  while (true) {
    while (!has_waiters()) co_await round_requested_.wait();
    ++started_round_;
    if ((co_await store_.refresh()).ok()) {
      co_await send_revision(store_.get_revisions().store_revision);
    }
    if (has_waiters() && std::ranges::max(requested_rounds_) <= started_round_) {
      co_await round_requested_.wait_for(kRetryDelay);
    }
  }
}

// All servers get the request, so that no slow one delays the round.
Task<> RevisionRecorder::send_revision(Revision revision) {
  std::set<ServerId> servers;
  size_t pending_count = 0;
  Condition call_finished(clock_);
  TaskGroup calls;
  for (ServerId server = 0; server < monitor_.get_view().size(); ++server) {
    if (!monitor_.get_view()[server].is_answering()) continue;
    ++pending_count;
    calls.spawn(raise_revision(monitor_, server, revision, [&, server](bool is_stored) {
      if (is_stored) servers.insert(server);
      --pending_count;
      call_finished.notify_all();
    }));
  }
  while (!finish_round(servers) && pending_count != 0) co_await call_finished.wait();
}

bool RevisionRecorder::finish_round(const std::set<ServerId>& servers) {
  const PlacementState& state = store_.get_state();
  const uint32_t replicas = state.get_replicas(options_.replicas);
  const auto has_revision = [&](ServerId server) { return servers.contains(server); };
  if (intersects_every_quorum(state, replicas, has_revision)) {
    finished_rounds_.fill(started_round_);
  } else if (is_quorum(state, replicas, has_revision) && history_guard_.has_seen_every_quorum()) {
    finished_rounds_[static_cast<size_t>(RecordLevel::kOneQuorum)] = started_round_;
  } else {
    return false;
  }
  round_finished_.notify_all();
  return finished_rounds_[static_cast<size_t>(RecordLevel::kEveryQuorum)] >=
         std::min(started_round_,
                  requested_rounds_[static_cast<size_t>(RecordLevel::kEveryQuorum)]);
}

}  // namespace ldfs
