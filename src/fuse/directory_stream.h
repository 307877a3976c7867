#pragma once

#include "client/namespace_client.h"

namespace ldfs {

// An open directory, which holds one page of entries. "." and ".." have the indexes 0 and 1.
class DirectoryStream {
 public:
  DirectoryStream(NamespaceClient& client, CallContext context, InodeId directory)
      : client_(client), context_(std::move(context)), directory_(directory) {}

  // Returns some entries from `index` on, or none at the end. They are valid until the next call.
  // Index 0 starts a new listing. Calls must not overlap.
  Task<StatusOr<std::span<const DirectoryEntry>>> read_entries(size_t index);

 private:
  Task<Status> load_first_page();
  Task<Status> load_next_page();

  NamespaceClient& client_;
  CallContext context_;
  InodeId directory_;
  ReadDirectoryReply page_;
  size_t first_index_ = 0;  // Of `page_`.
};

}  // namespace ldfs
