#include "namespace/permissions.h"

#include <linux/posix_acl.h>
#include <unistd.h>

#include "protocol/acl.h"

namespace ldfs {
namespace {

constexpr uint32_t kNoGroup = 65534;

bool is_superuser(const User& user) { return user.uid == 0; }

bool is_group_member(const User& user, uint32_t gid) {
  return std::ranges::find(user.gids, gid) != user.gids.end();
}

// Whether `user` may or may not be a member of group `gid`.
bool is_membership_unknown(const User& user, uint32_t gid) {
  return user.has_unknown_gids && !is_superuser(user) && !is_group_member(user, gid);
}

Status make_unknown_membership_error(int error_number, const User& user, uint32_t gid) {
  return make_error(error_number, "it is unknown whether uid {} is a member of group {}", user.uid,
                    gid);
}

bool has_owner_rights(const User& user, const Attributes& attributes) {
  return is_superuser(user) || user.uid == attributes.uid;
}

Status check_attribute_changes(const User& user, const Attributes& attributes,
                               const AttributeChanges& changes) {
  if (is_superuser(user)) return OkStatus();
  if (changes.uid.value_or(attributes.uid) != attributes.uid) {
    return make_error(EPERM, "only uid 0 may change the owner");
  }
  const uint32_t gid = changes.gid.value_or(attributes.gid);
  if (gid != attributes.gid && !is_group_member(user, gid)) {
    if (user.has_unknown_gids) return make_unknown_membership_error(EPERM, user, gid);
    return make_error(EPERM, "uid {} is not a member of group {}", user.uid, gid);
  }
  if (user.uid == attributes.uid) return OkStatus();
  const bool sets_explicit_time = !changes.access_time.value_or(TimeChange{}).is_now ||
                                  !changes.modification_time.value_or(TimeChange{}).is_now;
  if (changes.mode || changes.uid || changes.gid || sets_explicit_time) {
    return make_error(EPERM, "uid {} is not the owner (uid {})", user.uid, attributes.uid);
  }
  if (has_access(user, attributes, W_OK)) return OkStatus();
  return make_error(EACCES, "uid {} lacks write permission", user.uid);
}

Duration compute_time(const TimeChange& change, Duration now) {
  return change.is_now ? now : change.time;
}

Status clear_unauthorized_setgid(const User& user, Attributes& attributes) {
  if ((attributes.mode & S_ISGID) != 0 && is_membership_unknown(user, attributes.gid))
    return make_unknown_membership_error(EPERM, user, attributes.gid);
  if (!is_superuser(user) && !is_group_member(user, attributes.gid)) attributes.mode &= ~S_ISGID;
  return OkStatus();
}

// For a user other than the owner. The algorithm is that of acl(5).
bool has_acl_access(const User& user, const Attributes& attributes, uint32_t access_mask) {
  const bool is_in_mask = (attributes.mode >> 3U & access_mask) == access_mask;
  bool is_denied_by_group = false;
  for (const AclEntry& entry : compute_access_acl(attributes)) {
    const bool is_granted = is_in_mask && (entry.permissions & access_mask) == access_mask;
    if (entry.tag == ACL_USER && entry.id == user.uid) return is_granted;
    if (entry.tag != ACL_GROUP_OBJ && entry.tag != ACL_GROUP) continue;
    const bool is_member =
        is_group_member(user, entry.tag == ACL_GROUP ? entry.id : attributes.gid);
    if (is_member && is_granted) return true;
    is_denied_by_group |= !is_granted && (is_member || user.has_unknown_gids);
  }
  return !is_denied_by_group && (attributes.mode & access_mask) == access_mask;
}

// The entries of `acl` limit the mode.
void inherit_acl(const std::string& default_acl, Attributes& attributes) {
  const Acl acl = decode_acl(default_acl).value_or(Acl());
  attributes.mode &= ~ACCESSPERMS | compute_acl_mode(acl);
  if (is_extended_acl(acl)) attributes.access_acl = default_acl;
  if (attributes.is_directory()) attributes.default_acl = default_acl;
}

}  // namespace

StatusOr<User> authorize_user(const Identity& identity, const std::optional<User>& requested_user) {
  const User own_user{identity.uid, identity.gids};
  User user = requested_user.value_or(own_user);
  if (identity.role == Role::kUser && user != own_user) {
    return make_error(EACCES, "the user credential of uid {} cannot act for another uid or gids",
                      identity.uid);
  }
  return user;
}

bool has_access(const User& user, const Attributes& attributes, uint32_t access_mask) {
  if (is_superuser(user)) {
    return (access_mask & X_OK) == 0 || attributes.is_directory() ||
           (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  }
  uint32_t granted = attributes.mode;
  if (user.uid == attributes.uid) {
    granted >>= 6;
  } else if (!attributes.access_acl.empty() && (attributes.mode & S_IRWXG) != 0) {
    // Linux also ignores an ACL with an empty mask.
    return has_acl_access(user, attributes, access_mask);
  } else if (is_group_member(user, attributes.gid)) {
    granted >>= 3;
  } else if (user.has_unknown_gids) {
    granted &= granted >> 3;
  }
  return (granted & access_mask & S_IRWXO) == access_mask;
}

bool is_protected_by_sticky_bit(const User& user, const Attributes& directory,
                                const Attributes& entry) {
  return (directory.mode & S_ISVTX) != 0 && !has_owner_rights(user, directory) &&
         !has_owner_rights(user, entry);
}

Status check_link_permission(const User& user, const Attributes& attributes) {
  if (attributes.is_directory()) return make_error(EPERM, "a directory cannot get a second link");
  const bool changes_ids = (attributes.mode & S_ISUID) != 0 ||
                           (attributes.mode & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP);
  if (has_owner_rights(user, attributes) ||
      (attributes.is_regular_file() && !changes_ids && has_access(user, attributes, R_OK | W_OK))) {
    return OkStatus();
  }
  return make_error(EPERM, "uid {} may not link inode {} of uid {} with mode {:04o}", user.uid,
                    attributes.layout.inode, attributes.uid, attributes.mode & ALLPERMS);
}

Status check_extended_attribute_owner(const User& user, const Attributes& attributes) {
  if (attributes.is_symbolic_link()) {
    return make_error(EPERM, "a symbolic link has no extended attributes");
  }
  if (!attributes.is_directory() || (attributes.mode & S_ISVTX) == 0 ||
      has_owner_rights(user, attributes)) {
    return OkStatus();
  }
  return make_error(EPERM, "the directory has the sticky bit, and belongs to uid {}",
                    attributes.uid);
}

StatusOr<Attributes> make_initial_attributes(const User& user, const Attributes& directory,
                                             uint32_t mode, uint32_t umask, Duration now) {
  Attributes attributes{.mode = mode,
                        .uid = user.uid,
                        .gid = user.gids.empty() ? kNoGroup : user.gids.front(),
                        .access_time = now,
                        .modification_time = now,
                        .change_time = now};
  if (directory.default_acl.empty() || attributes.is_symbolic_link()) {
    attributes.mode &= ~(umask & ACCESSPERMS);
  } else {
    inherit_acl(directory.default_acl, attributes);
  }
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  if (inherits_group) attributes.gid = directory.gid;
  if (inherits_group && attributes.is_directory()) {
    attributes.mode |= S_ISGID;
  } else {
    LDFS_RETURN_IF_ERROR(clear_unauthorized_setgid(user, attributes));
  }
  return attributes;
}

StatusOr<Attributes> apply_attribute_changes(const User& user, Attributes attributes,
                                             const AttributeChanges& changes, Duration now) {
  LDFS_RETURN_IF_ERROR(check_attribute_changes(user, attributes, changes));
  attributes.uid = changes.uid.value_or(attributes.uid);
  attributes.gid = changes.gid.value_or(attributes.gid);
  if ((changes.uid || changes.gid) && attributes.is_regular_file()) {
    attributes.mode &= ~(S_ISUID | S_ISGID);
  }
  if (changes.mode) {
    if (attributes.is_symbolic_link()) return make_error(ENOTSUP, "a symbolic link has no mode");
    attributes.mode = (attributes.mode & S_IFMT) | (*changes.mode & ALLPERMS);
    LDFS_RETURN_IF_ERROR(clear_unauthorized_setgid(user, attributes));
  }
  if (changes.access_time) attributes.access_time = compute_time(*changes.access_time, now);
  if (changes.modification_time) {
    attributes.modification_time = compute_time(*changes.modification_time, now);
    attributes.modification_update_time = now;
  }
  attributes.change_time = now;
  return attributes;
}

Status apply_acl_change(const User& user, std::string_view name, std::string_view value,
                        Attributes& attributes) {
  if (attributes.is_symbolic_link()) return make_error(EOPNOTSUPP, "a symbolic link has no ACL");
  const StatusOr<Acl> acl = decode_acl(value);
  LDFS_RETURN_IF_ERROR(acl.status());
  if (name == kDefaultAclName && !attributes.is_directory())
    return acl->empty() ? OkStatus() : make_error(EACCES, "only a directory has a default ACL");
  if (!has_owner_rights(user, attributes))
    return make_error(EPERM, "uid {} is not the owner (uid {})", user.uid, attributes.uid);
  if (name == kDefaultAclName) {
    attributes.default_acl = encode_acl(*acl);
    return OkStatus();
  }
  attributes.access_acl = is_extended_acl(*acl) ? encode_acl(*acl) : "";
  if (acl->empty()) return OkStatus();
  attributes.mode = (attributes.mode & ~ACCESSPERMS) | compute_acl_mode(*acl);
  return clear_unauthorized_setgid(user, attributes);
}

}  // namespace ldfs
