#pragma once

#include "manager/manager_options.h"
#include "namespace/namespace_store.h"

namespace ldfs {

struct IdleFilePage {
  std::vector<FileLayout> files;
  InodeId last_inode = 0;  // The next page starts after it. 0 on the last page.
};

// Returns those of some inodes above `start_after` that `options` selects and that are not clean.
// `now` is since the Unix epoch.
StatusOr<IdleFilePage> list_idle_files(const NamespaceView& view,
                                       const IdleEncodingOptions& options, Duration now,
                                       InodeId start_after);

}  // namespace ldfs
