#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "client/metadata/namespace_client.h"

namespace ldfs {

struct ListedEntry {
  std::string name;
  InodeId inode;
  uint32_t mode;
  uint64_t next_position;  // The listing continues there, after this entry.
};

// An open directory. A position from telldir() identifies the name that precedes it, so it stays
// valid when the directory changes or is listed again.
class DirectoryStream {
 public:
  DirectoryStream(NamespaceClient& client, CallContext context, InodeId directory)
      : client_(client), context_(std::move(context)), directory_(directory) {}

  // Returns some entries from `position` on, or none at the end. They are valid until the next
  // call. Position 0 starts a new listing. Fails with EINVAL if `position` was never returned or
  // has been discarded. Calls must not overlap.
  Task<StatusOr<std::span<const ListedEntry>>> read_entries(uint64_t position);

 private:
  static constexpr uint64_t kFirstNamePosition = 3;  // 1 and 2 follow "." and "..".

  void start_listing();
  Task<Status> load_page(uint64_t position);
  uint64_t assign_position(const std::string& name);

  NamespaceClient& client_;
  CallContext context_;
  InodeId directory_;
  std::vector<ListedEntry> page_;
  bool has_more_ = true;
  std::deque<std::string> names_;  // By position, from `first_position_` on.
  uint64_t first_position_ = kFirstNamePosition;
  absl::flat_hash_map<std::string_view, uint64_t> positions_;  // The keys are in `names_`.
  size_t listed_count_ = 0;                                    // Since position 0.
  size_t max_listed_count_ = 0;
};

}  // namespace ldfs
