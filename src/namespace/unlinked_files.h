// A regular file that has lost its name keeps an entry outside all directories, so that requests
// by inode still find it. The leading manager deletes it once no client has it open.
#pragma once

#include "namespace/etcd_format.h"
#include "protocol/lease_messages.h"

namespace ldfs {

EntryName make_unlinked_name(InodeId inode);
bool is_unlinked_name(const EntryName& name);

// The entry key of an unlinked file is this prefix and its inode in 16 hexadecimal digits.
std::string get_unlinked_key_prefix();

// Returns the unlinked file whose entry one request has written, if any.
std::optional<UnlinkedFile> find_unlinked_file(const WriteSet& writes);
// A value that cannot be decoded counts as that of an old file.
UnlinkedFile decode_unlinked_file(InodeId inode, std::string_view value);

// Replaces the keys of `inode` with a deletion record, if it is an unlinked file. Returns whether
// it was one.
StatusOr<bool> delete_unlinked_file(StoreView& view, InodeId inode);

}  // namespace ldfs
