#include "fuse/operations/extended_attribute_operations.h"

#include <sys/xattr.h>

#include "fuse/operations/attribute_operations.h"
#include "protocol/acl.h"

namespace ldfs {
namespace {

// No manager is asked for the attributes that the kernel reads before writes. After ENOSYS the
// kernel would never ask again.
Status check_name_prefix(const std::string& name) {
  if (name.starts_with(kUserAttributePrefix) || is_acl_name(name)) return OkStatus();
  return make_error(EOPNOTSUPP, "the extended attribute {:?} is not supported", name);
}

Task<Status> reply_with_bytes(FileSystem& file_system, FuseRequest& request, InodeId inode,
                              std::optional<std::string> name, size_t max_size) {
  const StatusOr<std::string> bytes = co_await file_system.get_namespace().read_extended_attributes(
      file_system.make_context(request), {.base = inode}, std::move(name));
  LDFS_CO_RETURN_IF_ERROR(request_new_lookup_if_deleted(bytes.status()));
  if (max_size == 0) {
    request.reply_extended_attribute_size(bytes->size());
  } else if (bytes->size() <= max_size) {
    request.reply_data(Buffer::copy_from(*bytes));
  } else {
    co_return make_error(ERANGE, "{} bytes do not fit into {}", bytes->size(), max_size);
  }
  co_return OkStatus();
}

}  // namespace

Task<Status> serve_getxattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                            std::string name, size_t max_size) {
  const auto open_inode = file_system.find_open_inode(inode);
  if (open_inode && name == "security.capability" && max_size == 0) {
    open_inode->truncate_guard.announce_truncate(request.get_thread_id());
  }
  if (const auto value = file_system.get_fortran_guard().find_attribute(inode, name);
      value && max_size > 0) {
    request.reply_data(Buffer::copy_from({&*value, 1}));
    co_return OkStatus();
  }
  LDFS_CO_RETURN_IF_ERROR(check_name_prefix(name));
  co_return co_await reply_with_bytes(file_system, request, inode, std::move(name), max_size);
}

Task<Status> serve_listxattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                             size_t max_size) {
  return reply_with_bytes(file_system, request, inode, std::nullopt, max_size);
}

Task<Status> serve_setxattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                            std::string name, std::optional<std::string> value, int flags) {
  LDFS_CO_RETURN_IF_ERROR(check_name_prefix(name));
  co_return request_new_lookup_if_deleted(
      co_await file_system.get_namespace().set_extended_attribute(
          file_system.make_context(request), {.location = {.base = inode},
                                              .name = std::move(name),
                                              .value = std::move(value),
                                              .must_exist = (flags & XATTR_REPLACE) != 0,
                                              .must_not_exist = (flags & XATTR_CREATE) != 0}));
}

}  // namespace ldfs
