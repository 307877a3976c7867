#pragma once

#include <memory>
#include <mutex>

#include "protocol/credential_quota.h"
#include "transport/connection.h"

namespace ldfs {

// Limits the client connections of a process, in total and for each credential. Thread-safe.
class ConnectionQuota {
 public:
  // Counts as a connection until it is destroyed, which must precede the quota's destruction.
  using Permit = std::shared_ptr<void>;

  explicit ConnectionQuota(uint64_t max_connection_count) : quota_(max_connection_count) {}

  // Closes `connection` with EMFILE, and returns nothing, if its credential has its share. A peer
  // with Role::kServer is always admitted.
  std::optional<Permit> admit_connection(Connection& connection);

 private:
  std::mutex mutex_;
  CredentialQuota quota_;
};

}  // namespace ldfs
