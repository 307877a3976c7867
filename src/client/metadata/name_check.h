#pragma once

#include "client/metadata/namespace_client.h"

namespace ldfs {

// For IoOptions::verify_name. Fails with ENOENT if `location` no longer leads to `inode`.
inline Task<Status> verify_name(NamespaceClient& names, CallContext context, Location location,
                                InodeId inode, bool follows_last_link = true) {
  const StatusOr<LookupReply> entry =
      co_await names.look_up(std::move(context), location, follows_last_link);
  LDFS_CO_RETURN_IF_ERROR(entry.status());
  if (entry->attributes.layout.inode == inode) co_return OkStatus();
  co_return make_error(ENOENT, "{:?} no longer leads to inode {}", location.path, inode);
}

}  // namespace ldfs
