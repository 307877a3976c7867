#pragma once

#include "client/metadata/namespace_client.h"

namespace ldfs {

struct ListedEntry {
  std::string name;
  InodeId inode;
  uint32_t mode;
};

// An open directory. It keeps the entries of its listing, so that an index from telldir() names the
// same entry after the directory has changed. "." and ".." have the indexes 0 and 1.
class DirectoryStream {
 public:
  DirectoryStream(NamespaceClient& client, CallContext context, InodeId directory)
      : client_(client), context_(std::move(context)), directory_(directory) {}

  // Returns some entries from `index` on, or none at the end. They are valid until the next call.
  // Index 0 starts a new listing. Calls must not overlap.
  Task<StatusOr<std::span<const ListedEntry>>> read_entries(size_t index);

 private:
  Task<Status> load_next_page();

  NamespaceClient& client_;
  CallContext context_;
  InodeId directory_;
  std::vector<ListedEntry> entries_;
  bool has_more_ = true;
};

}  // namespace ldfs
