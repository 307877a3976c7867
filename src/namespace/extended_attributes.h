// Each extended attribute has a key, whose value is that of the attribute. ACLs are in the inode
// record instead, so that a permission check reads no further key.
#pragma once

#include <optional>
#include <string>

#include "namespace/records.h"

namespace ldfs {

// Fails as getxattr(2) does for the name, and with EOPNOTSUPP outside kUserAttributePrefix.
Status validate_attribute_name(const std::string& name);

// Fails with ENODATA if the attribute does not exist.
StatusOr<std::string> read_extended_attribute(const NamespaceView& view, InodeId inode,
                                              const std::string& name);
// Returns the names, each followed by a NUL byte.
StatusOr<std::string> list_extended_attributes(const NamespaceView& view,
                                               const InodeRecord& record);

// Also changes `record`, which the caller then writes.
Status change_extended_attribute(NamespaceView& view, const SetExtendedAttributeRequest& request,
                                 InodeRecord& record);

// As the functions above, for a name that is_acl_name(). change_acl() also checks the permission.
StatusOr<std::string> read_acl(const Attributes& attributes, const std::string& name);
Status change_acl(NamespaceView& view, const User& user, const SetExtendedAttributeRequest& request,
                  InodeRecord& record);
// For a new `record`.
Status count_inherited_acls(NamespaceView& view, InodeRecord& record);

// Removes `record` and its extended attributes.
Status remove_inode_record(NamespaceView& view, const InodeRecord& record);

}  // namespace ldfs
