// Adds and removes directory entries, and counts them in the same transaction.
#pragma once

#include "namespace/records.h"

namespace ldfs {

// Holds NamespaceCounters.
inline constexpr std::string_view kCountersKey = "Mcounters";

// `reader` is a NamespaceView or a NamespaceReader.
template <typename Reader>
StatusOr<NamespaceCounters> read_counters(const Reader& reader) {
  const auto counters = read_record<NamespaceCounters>(reader, std::string(kCountersKey));
  LDFS_RETURN_IF_ERROR(counters.status());
  return counters->value;
}
void write_counters(NamespaceView& view, const NamespaceCounters& counters);

// What an entry and its inode count against `metadata_limit`: about their size in a snapshot.
uint64_t compute_entry_size(const EntryName& name, const Attributes& attributes);

// Neither changes the inode record.
Status add_entry(NamespaceView& view, const EntryName& name, const Attributes& attributes);
Status remove_entry(NamespaceView& view, const EntryName& name, const Attributes& attributes);

}  // namespace ldfs
