#include "manager/recovery/revision_recorder.h"

#include <algorithm>
#include <set>

#include "common/checksum.h"
#include "manager/placement_format.h"
#include "namespace/legacy/legacy_format.h"

namespace ldfs {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kUpdateInterval = 500ms;

Task<> raise_revision(ServerMonitor& monitor, ServerId server, RaiseStoreRevisionRequest request,
                      absl::AnyInvocable<void(bool is_stored)> on_result) {
  on_result((co_await monitor.call(server, std::move(request))).ok());
}

// The servers are read after the keys, so the record has every change up to its revision.
Task<StatusOr<RaiseStoreRevisionRequest>> prepare_request(ManagerContext& context) {
  auto result = co_await context.key_value_store.execute(
      {.reads = {
           {std::string(legacy::kMigratedKey)},
           {std::string(kLongestLeaseKey)},
           {"journal/", "journal0"},
           {kReleasedVersionsKey},
           {fmt::format("{}/", kCodeTableDirectory), fmt::format("{}0", kCodeTableDirectory)}}});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  LDFS_CO_RETURN_IF_ERROR(co_await context.store.refresh());
  ManagerRecord record{.store_revision = result->revision,
                       .is_migrated = !result->reads[0].empty()};
  for (std::vector<KeyValue>& pairs : std::span(result->reads).subspan(1)) {
    for (KeyValue& pair : pairs)
      record.keys.push_back({std::move(pair.key), std::move(pair.value)});
  }
  for (const auto& [entry, mode, location] : context.get_state().servers) {
    record.servers.push_back({.id = entry.id,
                              .revision = entry.revision,
                              .mode = static_cast<uint8_t>(mode),
                              .disk_id = entry.disk_id});
  }
  co_return RaiseStoreRevisionRequest{context.store.get_revisions().store_revision,
                                      std::move(record)};
}

uint32_t compute_digest(ManagerRecord record) {
  record.store_revision = 0;
  return compute_crc32c(encode(record));
}

}  // namespace

Task<> record_on_running_servers(ManagerContext& context) {
  const StatusOr<RaiseStoreRevisionRequest> request = co_await prepare_request(context);
  if (!request.ok()) co_return;
  std::vector<Task<StatusOr<EmptyReply>>> calls;
  for (ServerId server = 0; server < context.monitor.get_view().size(); ++server) {
    if (!context.monitor.get_view()[server].is_answering()) continue;
    calls.push_back(context.monitor.call(server, *request));
  }
  co_await wait_for_all(context.runtime.clock, std::move(calls));
}

RevisionRecorder::RevisionRecorder(ManagerContext& context) : context_(context) {
  tasks_.spawn(run_rounds());
  tasks_.spawn(update_outdated_servers());
}

Task<> RevisionRecorder::update_outdated_servers() {
  while (true) {
    co_await sleep_for(clock_, kUpdateInterval);
    const StatusOr<RaiseStoreRevisionRequest> request = co_await prepare_request(context_);
    if (!request.ok()) continue;
    const uint32_t digest = compute_digest(request->record);
    for (ServerId server = 0; server < monitor_.get_view().size(); ++server) {
      const ServerView& view = monitor_.get_view()[server];
      if (view.is_answering() &&
          stored_records_[server] != std::pair(view.heartbeat.sender.boot_id, digest) &&
          updating_servers_.insert(server).second) {
        tasks_.spawn(update_server(server, *request, digest));
      }
    }
  }
}

Task<> RevisionRecorder::update_server(ServerId server, RaiseStoreRevisionRequest request,
                                       uint32_t digest) {
  const BootId boot_id = monitor_.get_view()[server].heartbeat.sender.boot_id;
  if ((co_await monitor_.call(server, std::move(request))).ok()) {
    stored_records_[server] = {boot_id, digest};
  }
  updating_servers_.erase(server);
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
    const StatusOr<RaiseStoreRevisionRequest> request = co_await prepare_request(context_);
    if (request.ok()) co_await send_revision(*request);
    if (has_waiters() && std::ranges::max(requested_rounds_) <= started_round_) {
      co_await round_requested_.wait_for(kRetryDelay);
    }
  }
}

// All servers get the request, so that no slow one delays the round.
Task<> RevisionRecorder::send_revision(const RaiseStoreRevisionRequest& request) {
  std::set<ServerId> servers;
  size_t pending_count = 0;
  Condition call_finished(clock_);
  TaskGroup calls;
  for (ServerId server = 0; server < monitor_.get_view().size(); ++server) {
    if (!monitor_.get_view()[server].is_answering()) continue;
    ++pending_count;
    calls.spawn(raise_revision(monitor_, server, request, [&, server](bool is_stored) {
      if (is_stored) servers.insert(server);
      --pending_count;
      call_finished.notify_all();
    }));
  }
  while (!finish_round(servers) && pending_count != 0) co_await call_finished.wait();
}

bool RevisionRecorder::finish_round(const std::set<ServerId>& servers) {
  const PlacementState& state = context_.get_state();
  const uint32_t replicas = context_.get_replicas();
  const auto has_revision = [&](ServerId server) { return servers.contains(server); };
  if (intersects_every_quorum(state, replicas, has_revision)) {
    finished_rounds_.fill(started_round_);
  } else if (is_quorum(state, replicas, has_revision) &&
             context_.history_guard.has_seen_every_quorum()) {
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
