#include "transport/connection_quota.h"

#include "common/log.h"

namespace ldfs {

std::optional<ConnectionQuota::Permit> ConnectionQuota::admit_connection(Connection& connection) {
  if (connection.get_peer_identity().role == Role::kServer) return Permit();
  const uint64_t credential_id = connection.get_peer_identity().credential_id;
  std::unique_lock lock(mutex_);
  if (quota_.can_acquire(credential_id)) {
    quota_.acquire(credential_id);
    return Permit(this, [credential_id](ConnectionQuota* owner) {
      const std::scoped_lock release_lock(owner->mutex_);
      owner->quota_.release(credential_id);
    });
  }
  const Status error = make_error(
      EMFILE, "credential {:016x} has its share of {} connections; raise the limit on open files",
      credential_id, quota_.get_count(credential_id));
  lock.unlock();
  log_warning("{}", get_message(error));
  connection.close_with_error(error);
  return std::nullopt;
}

}  // namespace ldfs
