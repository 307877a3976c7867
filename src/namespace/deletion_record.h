// A deletion record is an etcd key with an empty value. The transaction that removes an inode of
// any type writes it. The leading manager adds it to the set of deleted inodes and removes it.
#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "common/types.h"

namespace ldfs {

// The records are the keys with this prefix, in inode order.
inline constexpr std::string_view kDeletionRecordPrefix = "namespace/deleted/";

std::string make_deletion_record_key(InodeId inode);
StatusOr<InodeId> parse_deletion_record_key(std::string_view key);

}  // namespace ldfs
