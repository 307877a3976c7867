#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/namespace_messages.h"
#include "runtime/range_cursor.h"

namespace ldfs {

// The cursors of the directory listings in progress, by the key of the last entry returned. A miss
// costs one read over the rest of the directory.
class ListingCursors {
 public:
  RangeCursor find_cursor(const std::string& prefix, const std::string& start_after) const {
    const auto found = cursors_.find(prefix + start_after);
    if (found != cursors_.end()) return found->second;
    return {prefix, kDirectoryPageSize, start_after + '\0'};
  }

  void store_cursor(const std::string& last_key, RangeCursor cursor) {
    if (cursors_.size() >= kMaxCursorCount) cursors_.clear();
    // A later listing must also see what is added to the range that the cursor has found empty.
    cursor.rewind_to(last_key + '\0');
    cursors_.insert_or_assign(last_key, std::move(cursor));
  }

 private:
  static constexpr size_t kMaxCursorCount = 16384;

  absl::flat_hash_map<std::string, RangeCursor> cursors_;
};

}  // namespace ldfs
