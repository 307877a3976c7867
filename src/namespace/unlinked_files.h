// A regular file that has lost its last name keeps its inode record, so that requests by inode
// still find it. The leading manager deletes it once no client has it open.
#pragma once

#include <optional>
#include <vector>

#include "namespace/namespace_store.h"
#include "protocol/lease_messages.h"

namespace ldfs {

// Returns the key and the value that list `file` as unlinked.
Transaction::Put encode_unlinked_file(const UnlinkedFile& file);

// Returns the file that one request has unlinked, if any.
std::optional<UnlinkedFile> find_unlinked_file(const WriteSet& writes);
// Returns the lowest `limit` unlinked files above the inode `start_after`.
StatusOr<std::vector<UnlinkedFile>> list_unlinked_files(const NamespaceView& view,
                                                        InodeId start_after, uint32_t limit);

// Has an empty value, and the revision of the last rename onto an existing name that had the
// regular file `inode` as its source or target. It exists until the file is deleted.
std::string make_replacement_key(InodeId inode);
Status remove_replacement_key(NamespaceView& view, InodeId inode);

// Replaces the keys of `inode` with a deletion record, if it is an unlinked file. Returns whether
// it was one.
StatusOr<bool> delete_unlinked_file(NamespaceView& view, InodeId inode);

}  // namespace ldfs
