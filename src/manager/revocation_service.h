#pragma once

#include "manager/server_monitor.h"
#include "protocol/revocation_messages.h"

namespace ldfs {

// Merges the lists of revoked credentials in the store, in this manager and in the servers. Every
// manager runs one. A server gets its list from a manager before it serves. Its recovery journal
// has the list too, for `ldfs manager recover`. The same messages carry the time by which
// credentials expire.
class RevocationService {
 public:
  using ChangeHandler = absl::AnyInvocable<void(const std::vector<uint64_t>& credential_ids)>;

  RevocationService(Clock& clock, KeyValueStore& store, ServerMonitor& monitor,
                    ChangeHandler on_change);

  // It must succeed once before the manager serves.
  Task<Status> sync_lists();
  Task<StatusOr<RevokeCredentialReply>> handle_request(RevokeCredentialRequest request);
  Task<StatusOr<SyncRevocationsReply>> handle_request(SyncRevocationsRequest request);

 private:
  Task<> sync_periodically();
  // Returns the names of the servers that did not apply and store the list.
  Task<std::vector<std::string>> sync_with_servers();
  Task<Status> sync_with_server(ServerId server, std::optional<Duration> time_offset);
  Task<Status> store_on_server(ServerId server);
  Task<Status> store_revocations(std::vector<uint64_t> credential_ids);
  void add_revocations(const std::vector<uint64_t>& credential_ids);
  // Returns the median of the wall times of this manager and the server processes, and of
  // `further_time`, minus the monotonic time. Returns nothing if this manager's is the only one.
  std::optional<Duration> compute_time_offset(std::optional<Duration> further_time = {}) const;
  WallTimes make_times(std::optional<Duration> time_offset) const;

  Clock& clock_;
  KeyValueStore& store_;
  ServerMonitor& monitor_;
  ChangeHandler on_change_;
  RevocationList revoked_;
  // The process that last confirmed a durable list, and the digest of that list.
  std::map<ServerId, std::pair<BootId, uint64_t>> stored_versions_;
  // The wall time of each server in its last reply, minus the monotonic time.
  std::map<ServerId, Duration> time_offsets_;
  TaskGroup tasks_;
};

}  // namespace ldfs
