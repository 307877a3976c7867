#include "protocol/acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>

namespace ldfs {
namespace {

constexpr posix_acl_xattr_header kHeader{POSIX_ACL_XATTR_VERSION};
constexpr uint16_t kBaseTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
constexpr uint16_t kNamedTags = ACL_USER | ACL_GROUP;

static_assert(std::endian::native == std::endian::little &&
              sizeof(AclEntry) == sizeof(posix_acl_xattr_entry));

// Applies the rules of Linux's posix_acl_valid(). Each tag is one bit, and they must ascend.
bool is_valid_acl(const Acl& acl) {
  uint16_t tags = 0;
  for (const AclEntry& entry : acl) {
    const bool is_named = (entry.tag & kNamedTags) != 0;
    if (!std::has_single_bit(entry.tag) || entry.tag > ACL_OTHER || entry.permissions > S_IRWXO ||
        entry.tag < std::bit_floor(tags) ||
        (is_named ? entry.id == UINT32_MAX : (tags & entry.tag) != 0)) {
      return false;
    }
    tags |= entry.tag;
  }
  return (tags & kBaseTags) == kBaseTags && ((tags & kNamedTags) == 0 || (tags & ACL_MASK) != 0);
}

// Returns the position in the mode of the bits for `entry`, if it has any.
std::optional<uint32_t> find_mode_shift(const Acl& acl, const AclEntry& entry) {
  if (entry.tag == ACL_USER_OBJ) return 6;
  if (entry.tag == (is_extended_acl(acl) ? ACL_MASK : ACL_GROUP_OBJ)) return 3;
  return entry.tag == ACL_OTHER ? std::optional(0) : std::nullopt;
}

}  // namespace

StatusOr<Acl> decode_acl(std::string_view bytes) {
  if (bytes.empty()) return Acl();
  if (bytes.size() % sizeof(AclEntry) != sizeof(kHeader) ||
      std::memcmp(bytes.data(), &kHeader, sizeof(kHeader)) != 0) {
    return make_error(EINVAL, "{} bytes are not an ACL of version {}", bytes.size(),
                      POSIX_ACL_XATTR_VERSION);
  }
  const size_t entry_count = bytes.size() / sizeof(AclEntry);
  if (entry_count > kMaxAclEntries) {
    return make_error(ENOSPC, "the ACL has {} entries; the limit is {}", entry_count,
                      kMaxAclEntries);
  }
  Acl acl(entry_count);
  if (acl.empty()) return acl;
  bytes.copy(reinterpret_cast<char*>(acl.data()), bytes.size(), sizeof(kHeader));
  if (!is_valid_acl(acl))
    return make_error(EINVAL, "the ACL has a missing, repeated, misordered or unknown entry");
  for (AclEntry& entry : acl) {
    if ((entry.tag & kNamedTags) == 0) entry.id = UINT32_MAX;
  }
  return acl;
}

std::string encode_acl(const Acl& acl) {
  if (acl.empty()) return {};
  return std::string(reinterpret_cast<const char*>(&kHeader), sizeof(kHeader))
      .append(reinterpret_cast<const char*>(acl.data()), acl.size() * sizeof(AclEntry));
}

uint32_t compute_acl_mode(const Acl& acl) {
  uint32_t mode = 0;
  for (const AclEntry& entry : acl) {
    if (const auto shift = find_mode_shift(acl, entry))
      mode |= uint32_t{entry.permissions} << *shift;
  }
  return mode;
}

bool is_extended_acl(const Acl& acl) { return acl.size() > std::popcount(kBaseTags); }

Acl compute_access_acl(const Attributes& attributes) {
  Acl acl = decode_acl(attributes.access_acl).value_or(Acl());
  if (acl.empty()) acl = {{ACL_USER_OBJ}, {ACL_GROUP_OBJ}, {ACL_OTHER}};
  for (AclEntry& entry : acl) {
    if (const auto shift = find_mode_shift(acl, entry))
      entry.permissions = (attributes.mode >> *shift) & S_IRWXO;
  }
  return acl;
}

}  // namespace ldfs
