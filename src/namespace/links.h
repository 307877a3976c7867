// An inode record has the first link of its inode. Each further link has a key of KeyKind::kLink.
#pragma once

#include <vector>

#include "namespace/records.h"

namespace ldfs {

// These two change the entry `name` and `record`, which the caller then writes or removes.
Status add_link(NamespaceView& view, const EntryName& name, InodeRecord& record);
Status remove_link(NamespaceView& view, const EntryName& name, InodeRecord& record);
// The same for both names. The first link stays the first, because it decides where the inode's
// usage counts.
Status rename_link(NamespaceView& view, const EntryName& source, const EntryName& target,
                   InodeRecord& record);

// Returns up to `limit` links of `inode` other than the first.
StatusOr<std::vector<EntryName>> list_extra_links(const NamespaceView& view, InodeId inode,
                                                  uint32_t limit = kMaxLinkCount);

}  // namespace ldfs
