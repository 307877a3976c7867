#pragma once

#include "client/client.h"

namespace ldfs {

struct PathStatus {
  Attributes attributes;
  StatusOr<uint64_t> size;  // It comes from the servers, which can fail by themselves.
  Capability capability;    // As in LookupReply.
};

// As stat(2), or as lstat(2) without `follows_last_link`. If the file is deleted before its size
// query, this resolves `path` again, since a rename may have replaced it.
Task<StatusOr<PathStatus>> query_path_status(Client& client, CallContext context, std::string path,
                                             bool follows_last_link);

}  // namespace ldfs
