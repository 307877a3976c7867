// Credentials identify the two ends of a connection; capabilities grant access to one file.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "common/status.h"
#include "common/types.h"
#include "protocol/layout.h"

namespace ldfs {

using Key = std::array<uint8_t, 32>;

enum class Role : uint8_t {
  kUser,    // Acts as its uid and gids.
  kNode,    // A mount: acts for any local user.
  kAdmin,   // As kNode, and may change the cluster.
  kServer,  // A storage server or manager.
};

// Indexed by Role.
inline constexpr std::array<std::string_view, 4> kRoleNames{"user", "node", "admin", "server"};

inline constexpr size_t kMaxCredentialGids = 512;
inline constexpr size_t kMaxNodeNameLength = 64;  // As HOST_NAME_MAX.

struct Identity {
  static constexpr bool kHasFixedLayout = true;

  ClusterId cluster_id = 0;
  uint64_t credential_id = 0;
  Role role = Role::kUser;
  uint32_t uid = 0;
  std::vector<uint32_t> gids;           // The primary group first.
  std::optional<Duration> expiry_time;  // Since the Unix epoch.

  bool operator==(const Identity&) const = default;
  bool is_valid() const { return role <= Role::kServer && gids.size() <= kMaxCredentialGids; }
};

struct Credential {
  Identity identity;
  Key secret{};  // HMAC of `identity` under the cluster key.
  // Identifies servers and managers, which `secret` cannot: many clients may share a credential.
  Key cluster_public_key{};
};

// Only servers and managers hold it.
struct ClusterKey {
  ClusterId cluster_id = 0;
  Key key{};
};

struct FileOwner {
  static constexpr bool kHasFixedLayout = true;

  uint32_t uid = 0;
  uint32_t gid = 0;
  Duration change_time{};  // Of the file's attributes.

  bool operator==(const FileOwner&) const = default;
};

inline constexpr size_t kMaxJobNameLength = 64;
using JobId = uint64_t;

struct Capability {
  FileLayout layout;
  bool can_read = false;
  bool can_write = false;   // With neither permission, the holder may only query the size.
  FileOwner owner;          // Servers record it for `ldfs manager recover`.
  uint32_t opener_uid = 0;  // For `ldfs top`.
  // The opener has read permission, so the result of a write may depend on the stored bytes.
  bool can_compare = false;
  Key signature{};
  // The client sets these four, and they are not signed.
  uint32_t opener_pid = 0;  // For `ldfs top`, on a mount.
  std::string job_name;     // See config/job_name.h.
  // The job spends most of its time waiting for single requests, so it suffers from other jobs'
  // queues. Each request has the present value.
  bool is_job_blocked = false;
  uint64_t manager_ballot = 0;  // Of the manager that writes a system file.
  // Of a writer: the file's ancestors that had a byte limit at the open. It is signed.
  std::vector<InodeId> quota_directories;
  // Of a writer: a group that refers to a later shadow refuses its changes. It is signed.
  uint32_t encoding_generation = 0;
  // The file's last Attributes::modification_update_time that the client knew when it sent the
  // request, or 0. It is not signed.
  Duration known_update_time{};
  ReceivedLayout received_layout;

  Capability get_signed_part() const {
    Capability capability = *this;
    capability.opener_pid = 0;
    capability.job_name.clear();
    capability.is_job_blocked = false;
    capability.manager_ballot = 0;
    capability.known_update_time = {};
    return capability;
  }
  JobId compute_job_id() const;
  bool operator==(const Capability&) const = default;
};

// Sets `identity.cluster_id` from `cluster_key`.
// Returns whether a peer has answered that the credential is revoked or has expired.
inline bool is_credential_rejection(const Status& status) {
  return get_errno(status) == EKEYREJECTED || get_errno(status) == EKEYEXPIRED;
}

Credential issue_credential(const ClusterKey& cluster_key, Identity identity);
// Returns `capability` with a signature that binds it to `holder` and the cluster.
Capability sign_capability(const ClusterKey& cluster_key, const Identity& holder,
                           Capability capability);
bool verify_capability(const ClusterKey& cluster_key, const Identity& holder,
                       const Capability& capability);

}  // namespace ldfs
