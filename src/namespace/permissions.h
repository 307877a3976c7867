// The POSIX permission rules. Uid 0 is the superuser.
#pragma once

#include "protocol/namespace_messages.h"

namespace ldfs {

// Returns the user for whom a request with `requested_user` acts, or EACCES.
StatusOr<User> authorize_user(const Identity& identity, const std::optional<User>& requested_user);

// `access_mask` combines R_OK, W_OK and X_OK. If it is unknown whether `user` is a member of a
// group, both the group's permissions and the others' must grant it.
bool has_access(const User& user, const Attributes& attributes, uint32_t access_mask);
// Whether the sticky bit of `directory` keeps `user` from removing or renaming `entry`.
bool is_protected_by_sticky_bit(const User& user, const Attributes& directory,
                                const Attributes& entry);
// Applies the rule of Linux's fs.protected_hardlinks.
Status check_link_permission(const User& user, const Attributes& attributes);
// For a change of a `user.` attribute. The caller also checks write permission.
Status check_extended_attribute_owner(const User& user, const Attributes& attributes);

// Returns the mode, ACLs, owner and times of a new entry of `directory`. `mode` includes the type.
StatusOr<Attributes> make_initial_attributes(const User& user, const Attributes& directory,
                                             uint32_t mode, uint32_t umask, Duration now);
// Applies the rules of chmod(2), chown(2) and utimensat(2).
StatusOr<Attributes> apply_attribute_changes(const User& user, Attributes attributes,
                                             const AttributeChanges& changes, Duration now);
// Sets the ACL that is the extended attribute `name`. An empty `value` removes it.
Status apply_acl_change(const User& user, std::string_view name, std::string_view value,
                        Attributes& attributes);

}  // namespace ldfs
