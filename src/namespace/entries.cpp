#include "namespace/entries.h"

namespace ldfs {

void write_counters(NamespaceView& view, const NamespaceCounters& counters) {
  view.put_key(std::string(kCountersKey), encode_record(counters));
}

uint64_t compute_entry_size(const EntryName& name, const Attributes& attributes) {
  constexpr uint64_t kFixedSize = 128;
  return kFixedSize + (2 * name.name.size()) + attributes.link_target.size();
}

Status add_entry(NamespaceView& view, const EntryName& name, const Attributes& attributes) {
  StatusOr<NamespaceCounters> counters = read_counters(view);
  LDFS_RETURN_IF_ERROR(counters.status());
  ++counters->entry_count;
  counters->byte_count += compute_entry_size(name, attributes);
  write_counters(view, *counters);
  view.put_key(make_entry_key(name),
               encode_record(EntryRecord{attributes.layout.inode, attributes.mode & S_IFMT}));
  return OkStatus();
}

Status remove_entry(NamespaceView& view, const EntryName& name, const Attributes& attributes) {
  StatusOr<NamespaceCounters> counters = read_counters(view);
  LDFS_RETURN_IF_ERROR(counters.status());
  counters->entry_count -= std::min<uint64_t>(counters->entry_count, 1);
  counters->byte_count -= std::min(counters->byte_count, compute_entry_size(name, attributes));
  write_counters(view, *counters);
  view.remove_key(make_entry_key(name));
  return OkStatus();
}

}  // namespace ldfs
