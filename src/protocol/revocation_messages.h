// Revoked credentials. The set only grows, so any two copies are merged by their union.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/types.h"
#include "protocol/message_type.h"

namespace ldfs {

inline constexpr size_t kMaxRevokedCredentials = 32768;

class RevocationList {
 public:
  // Returns whether any of `credential_ids` is new.
  bool insert_all(const std::vector<uint64_t>& credential_ids);
  bool contains(uint64_t credential_id) const;
  const std::vector<uint64_t>& get_ids() const { return ids_; }  // Sorted.
  uint64_t get_digest() const { return digest_; }                // 0 for the empty list.

 private:
  std::vector<uint64_t> ids_;
  uint64_t digest_ = 0;
};

// Since the Unix epoch. Servers judge the expiry of credentials by the managers' `cluster_time`.
struct WallTimes {
  // A server's own clock. A manager's request has its estimate of it, which shows the delay.
  std::optional<Duration> server_time;
  std::optional<Duration> cluster_time;  // The median of the clocks that a manager knows.
};

struct SyncRevocationsReply {
  uint64_t digest = 0;
  std::vector<uint64_t> credential_ids;  // Empty if `digest` is that of the request.
  WallTimes times;
};

// Between managers and servers, in both directions. The receiver first adds `credential_ids` to its
// list, and closes their connections.
struct SyncRevocationsRequest {
  static constexpr MessageType kType = MessageType::kSyncRevocations;
  using Reply = SyncRevocationsReply;

  uint64_t digest = 0;  // Of the sender's list.
  std::vector<uint64_t> credential_ids;
  WallTimes times;

  Reply make_reply(const RevocationList& list, const WallTimes& own_times) const;
};

struct RevokeCredentialReply {
  std::vector<std::string> unreached_servers;
};

// Needs Role::kAdmin. The manager stores the revocation, and passes it to every server.
struct RevokeCredentialRequest {
  static constexpr MessageType kType = MessageType::kRevokeCredential;
  using Reply = RevokeCredentialReply;

  uint64_t credential_id = 0;

  bool is_valid() const { return credential_id != 0; }  // That of servers and managers.
};

}  // namespace ldfs
