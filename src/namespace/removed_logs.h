// The removed logs of shared file pointers; see common/pointer_log_name.h. Other names are ignored.
#pragma once

#include "namespace/etcd_format.h"

namespace ldfs {

inline constexpr size_t kMaxRemovedLogCount =
    1024;  // Of a directory, which keeps the highest numbers.

// Holds a vector of the logs' numbers.
std::string make_removed_logs_key(InodeId directory);

Status record_log_removal(StoreView& view, const EntryName& name, uint32_t mode);
// Fails with kUnremovedLogError if `name` is the query for a log that has certainly not been
// removed.
Status answer_log_query(StoreView& view, const EntryName& name);

}  // namespace ldfs
