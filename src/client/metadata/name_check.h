#pragma once

#include "client/metadata/namespace_client.h"

namespace ldfs {

// For IoOptions::verify_name. Fails with ENOENT if `location` no longer leads to `inode`.
inline Task<Status> verify_name(NamespaceClient& names, CallContext context, Location location,
                                InodeId inode) {
  const StatusOr<LookupReply> entry = co_await names.look_up(std::move(context), location);
  LDFS_CO_RETURN_IF_ERROR(entry.status());
  if (entry->attributes.layout.inode == inode) co_return OkStatus();
  co_return make_error(ENOENT, "{:?} no longer leads to inode {}", location.path, inode);
}

}  // namespace ldfs
