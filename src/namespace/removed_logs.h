// The removed logs of shared file pointers; see common/pointer_log_name.h. Other names are ignored.
#pragma once

#include "namespace/records.h"

namespace ldfs {

// Of a directory, whose key of KeyKind::kRemovedLogs keeps the highest numbers.
inline constexpr size_t kMaxRemovedLogCount = 1024;

Status record_log_removal(NamespaceView& view, const EntryName& name, uint32_t mode);
// Fails with kUnremovedLogError if `name` is the query for a log that has certainly not been
// removed.
Status answer_log_query(NamespaceView& view, const EntryName& name);

}  // namespace ldfs
