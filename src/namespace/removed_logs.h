// The removed logs of shared file pointers; see common/pointer_log_name.h. Other names are ignored.
#pragma once

#include "namespace/etcd_format.h"

namespace ldfs {

inline constexpr size_t kMaxRemovedLogCount = 1024;  // Of a directory, which keeps the latest.

// Holds a vector of the logs' numbers.
std::string make_removed_logs_key(InodeId directory);

Status record_log_removal(StoreView& view, const EntryName& name);
// Fails with kUnremovedLogError if `name` is the query for a log that has not been removed.
Status answer_log_query(StoreView& view, const EntryName& name);

}  // namespace ldfs
