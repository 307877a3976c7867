// The transaction that removes an inode of any type writes a deletion record. The leading manager
// moves it to etcd, and adds it to the set of deleted inodes there.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "namespace/namespace_store.h"

namespace ldfs {

void add_deletion_record(NamespaceView& view, InodeId inode);
void remove_deletion_record(NamespaceView& view, InodeId inode);
// Returns the lowest `limit` inodes above `start_after` that have a record.
StatusOr<std::vector<InodeId>> list_deletion_records(const NamespaceView& view, InodeId start_after,
                                                     uint32_t limit);

// In etcd, the records are the keys with this prefix, in inode order. Their values are empty.
inline constexpr std::string_view kDeletionRecordPrefix = "namespace/deleted/";

std::string make_deletion_record_key(InodeId inode);
StatusOr<InodeId> parse_deletion_record_key(std::string_view key);

}  // namespace ldfs
