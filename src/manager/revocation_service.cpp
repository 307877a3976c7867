#include "manager/revocation_service.h"

#include <set>

#include "common/log.h"
#include "namespace/etcd_format.h"
#include "protocol/recovery_messages.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr Duration kSyncInterval = 1s;

}  // namespace

RevocationService::RevocationService(Clock& clock, KeyValueStore& store, ServerMonitor& monitor,
                                     ChangeHandler on_change)
    : clock_(clock), store_(store), monitor_(monitor), on_change_(std::move(on_change)) {
  tasks_.spawn(sync_periodically());
}

Task<Status> RevocationService::sync_lists() {
  co_await sync_with_servers();
  co_return co_await store_revocations(revoked_.get_ids());
}

Task<StatusOr<RevokeCredentialReply>> RevocationService::handle_request(
    RevokeCredentialRequest request) {
  LDFS_CO_RETURN_IF_ERROR(co_await store_revocations({request.credential_id}));
  log_info("credential {:016x} is revoked", request.credential_id);
  co_await monitor_.poll_all_servers();
  co_return RevokeCredentialReply{co_await sync_with_servers()};
}

Task<StatusOr<SyncRevocationsReply>> RevocationService::handle_request(
    SyncRevocationsRequest request) {
  LDFS_CO_RETURN_IF_ERROR(co_await store_revocations(request.credential_ids));
  co_return request.make_reply(revoked_,
                               make_times(compute_time_offset(request.times.server_time)));
}

Task<> RevocationService::sync_periodically() {
  while (true) {
    co_await sleep_for(clock_, kSyncInterval);
    (co_await sync_lists()).IgnoreError();
  }
}

Task<std::vector<std::string>> RevocationService::sync_with_servers() {
  const ClusterView& view = monitor_.get_view();
  std::vector<Task<Status>> syncs;
  syncs.reserve(view.size());
  const std::optional<Duration> time_offset = compute_time_offset();
  for (ServerId server = 0; server < view.size(); ++server)
    syncs.push_back(sync_with_server(server, time_offset));
  const std::vector<Status> results = co_await wait_for_all(clock_, std::move(syncs));
  std::vector<std::string> names;
  for (ServerId server = 0; server < results.size(); ++server) {
    if (!results[server].ok() && view[server].mode != ServerMode::kRemoved) {
      names.push_back(view[server].name);
    }
  }
  co_return names;
}

Task<Status> RevocationService::sync_with_server(ServerId server,
                                                 std::optional<Duration> time_offset) {
  if (!monitor_.get_view()[server].is_answering()) {
    co_return make_error(EHOSTDOWN, "the server is down");
  }
  for (SyncRevocationsRequest request;; request.credential_ids = revoked_.get_ids()) {
    request.digest = revoked_.get_digest();
    request.times = make_times(time_offset);
    if (const auto found = time_offsets_.find(server); found != time_offsets_.end())
      request.times.server_time = clock_.now().time_since_epoch() + found->second;
    const StatusOr<SyncRevocationsReply> reply = co_await monitor_.call(server, request);
    if (!reply.ok()) co_return reply.status();
    if (const std::optional<Duration> time = reply->times.server_time) {
      time_offsets_[server] = *time - clock_.now().time_since_epoch();
    }
    add_revocations(reply->credential_ids);
    if (reply->digest == revoked_.get_digest()) co_return co_await store_on_server(server);
  }
}

Task<Status> RevocationService::store_on_server(ServerId server) {
  const std::pair version(monitor_.get_view()[server].heartbeat.sender.boot_id,
                          revoked_.get_digest());
  if (revoked_.get_ids().empty() || stored_versions_[server] == version) co_return OkStatus();
  const AddRecoveryRecordRequest request{{.revoked_credential_ids = revoked_.get_ids()}};
  LDFS_CO_RETURN_IF_ERROR((co_await monitor_.call(server, request)).status());
  stored_versions_[server] = version;
  co_return OkStatus();
}

// Also loads the stored revocations. After a failure of etcd, the sender tries another manager.
Task<Status> RevocationService::store_revocations(std::vector<uint64_t> credential_ids) {
  const std::string key(kRevokedCredentialsKey);
  while (true) {
    const StatusOr<TransactionResult> read = co_await store_.execute({.reads = {{key}}});
    if (!read.ok())
      co_return make_outcome_status(RequestOutcome::kUnknown, get_message(read.status()));
    RevocationList stored;
    Revision revision = 0;
    for (const KeyValue& entry : read->reads[0]) {
      const auto ids = decode_stored_value<std::vector<uint64_t>>(key, entry.value);
      if (!ids.ok()) co_return ids.status();
      stored.insert_all(*ids);
      revision = entry.revision;
    }
    add_revocations(stored.get_ids());
    if (!stored.insert_all(credential_ids)) co_return OkStatus();
    if (stored.get_ids().size() > kMaxRevokedCredentials) {
      co_return make_error(ENOSPC, "at most {} credentials can be revoked", kMaxRevokedCredentials);
    }
    Transaction transaction{.comparisons = {{key, revision}},
                            .puts = {{key, encode_stored_value(stored.get_ids())}}};
    const StatusOr<TransactionResult> write = co_await store_.execute(std::move(transaction));
    if (!write.ok())
      co_return make_outcome_status(RequestOutcome::kUnknown, get_message(write.status()));
  }
}

void RevocationService::add_revocations(const std::vector<uint64_t>& credential_ids) {
  if (revoked_.insert_all(credential_ids)) on_change_(revoked_.get_ids());
}

std::optional<Duration> RevocationService::compute_time_offset(
    std::optional<Duration> further_time) const {
  const Duration now = clock_.now().time_since_epoch();
  std::vector<Duration> offsets = {clock_.get_wall_time().time_since_epoch() - now};
  if (further_time) offsets.push_back(*further_time - now);
  std::set<std::string_view> addresses;
  for (const auto& [id, offset] : time_offsets_) {
    const ServerView& server = monitor_.get_view()[id];
    if (server.is_answering() && addresses.insert(server.address).second) offsets.push_back(offset);
  }
  if (offsets.size() == 1) return std::nullopt;
  // The earlier of two middle values, so that no single clock ends a credential.
  const auto median = offsets.begin() + ((std::ssize(offsets) - 1) / 2);
  std::ranges::nth_element(offsets, median);
  return *median;
}

WallTimes RevocationService::make_times(std::optional<Duration> time_offset) const {
  if (!time_offset) return {};
  return {.cluster_time = clock_.now().time_since_epoch() + *time_offset};
}

}  // namespace ldfs
