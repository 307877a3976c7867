#pragma once

#include "protocol/credential.h"
#include "protocol/revocation_messages.h"
#include "runtime/clock.h"

namespace ldfs {

class Connection;

// Keeps expired and revoked credentials out of the connections of one Acceptor.
class CredentialGuard {
 public:
  explicit CredentialGuard(Clock& clock) : clock_(clock), expiry_timer_(clock) {}

  // Fails with EKEYREJECTED if the credential is revoked, and with EKEYEXPIRED if it has expired.
  Status check_identity(const Identity& identity) const;
  // Fails `connection` once its credential has expired or is revoked.
  void watch_connection(const std::shared_ptr<Connection>& connection);
  // Runs the `on_close` handlers of the connections with these credentials before it returns.
  void revoke_credentials(const std::vector<uint64_t>& credential_ids);
  // From now on, the time for expiry is `offset` plus the monotonic time, instead of the wall time.
  // Runs `on_close` handlers as revoke_credentials() does.
  void set_time_offset(Duration offset);

 private:
  void fail_invalid_connections();
  void schedule_expiry_check();

  Clock& clock_;
  RevocationList revoked_;
  std::optional<Duration> time_offset_;
  std::vector<std::weak_ptr<Connection>> connections_;
  Timer expiry_timer_;
};

}  // namespace ldfs
