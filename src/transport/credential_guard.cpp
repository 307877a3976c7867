#include "transport/credential_guard.h"

#include "common/units.h"
#include "transport/connection.h"

namespace ldfs {
namespace {

// The wall clock may step, so it is polled.
constexpr Duration kExpiryCheckInterval = 1s;

}  // namespace

Status CredentialGuard::check_identity(const Identity& identity) const {
  if (revoked_.contains(identity.credential_id)) {
    return make_error(EKEYREJECTED, "credential {:016x} is revoked", identity.credential_id);
  }
  const Duration time = time_offset_ ? clock_.now().time_since_epoch() + *time_offset_
                                     : clock_.get_wall_time().time_since_epoch();
  if (identity.expiry_time && time >= *identity.expiry_time) {
    return make_error(EKEYEXPIRED, "credential {:016x} expired at {}", identity.credential_id,
                      format_time(*identity.expiry_time));
  }
  return OkStatus();
}

void CredentialGuard::watch_connection(const std::shared_ptr<Connection>& connection) {
  if (connections_.size() == connections_.capacity()) {
    std::erase_if(connections_, [](const auto& reference) { return reference.expired(); });
    connections_.reserve(2 * connections_.size());
  }
  connections_.push_back(connection);
  if (connection->get_peer_identity().expiry_time) schedule_expiry_check();
}

void CredentialGuard::revoke_credentials(const std::vector<uint64_t>& credential_ids) {
  if (revoked_.insert_all(credential_ids)) fail_invalid_connections();
}

void CredentialGuard::set_time_offset(Duration offset) {
  time_offset_ = offset;
  fail_invalid_connections();
}

void CredentialGuard::fail_invalid_connections() {
  for (const std::weak_ptr<Connection>& reference : connections_) {
    const std::shared_ptr<Connection> connection = reference.lock();
    if (!connection || connection->is_closed()) continue;
    if (const Status status = check_identity(connection->get_peer_identity()); !status.ok()) {
      connection->reject_peer(status);
    } else if (connection->get_peer_identity().expiry_time) {
      schedule_expiry_check();
    }
  }
}

void CredentialGuard::schedule_expiry_check() {
  if (expiry_timer_.is_pending()) return;
  expiry_timer_.start(kExpiryCheckInterval, [this] { fail_invalid_connections(); });
}

}  // namespace ldfs
