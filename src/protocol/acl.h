// POSIX access control lists, in the format of Linux's extended attributes. An access ACL's entries
// for the owner, the mask and the others are those of the mode, whatever its stored bytes say.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol/namespace_messages.h"

namespace ldfs {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";
inline constexpr size_t kMaxAclEntries = 512;

struct AclEntry {
  uint16_t tag = 0;          // ACL_USER_OBJ and so on.
  uint16_t permissions = 0;  // R_OK, W_OK and X_OK.
  uint32_t id = UINT32_MAX;  // For ACL_USER and ACL_GROUP.
};

using Acl = std::vector<AclEntry>;

inline bool is_acl_name(std::string_view name) {
  return name == kAccessAclName || name == kDefaultAclName;
}

// Fails with EINVAL unless `bytes` are empty or a valid ACL, and with ENOSPC past kMaxAclEntries.
StatusOr<Acl> decode_acl(std::string_view bytes);
// An empty `acl` gives no bytes.
std::string encode_acl(const Acl& acl);

// Returns the permission bits of the mode that corresponds to `acl`.
uint32_t compute_acl_mode(const Acl& acl);
// Whether `acl` has more than the three entries that a mode can express.
bool is_extended_acl(const Acl& acl);
// Returns the three entries of the mode if `attributes` have no access ACL.
Acl compute_access_acl(const Attributes& attributes);

}  // namespace ldfs
