#include "namespace/deletion_record.h"

#include <charconv>

#include "namespace/keys.h"

namespace ldfs {

void add_deletion_record(NamespaceView& view, InodeId inode) {
  view.put_key(make_key(KeyKind::kDeletionRecord, inode), "");
}

void remove_deletion_record(NamespaceView& view, InodeId inode) {
  view.remove_key(make_key(KeyKind::kDeletionRecord, inode));
}

StatusOr<std::vector<InodeId>> list_deletion_records(const NamespaceView& view, InodeId start_after,
                                                     uint32_t limit) {
  const auto page = view.read_range(make_kind_range(
      KeyKind::kDeletionRecord, limit, make_key(KeyKind::kDeletionRecord, start_after)));
  LDFS_RETURN_IF_ERROR(page.status());
  std::vector<InodeId> inodes;
  inodes.reserve(page->size());
  for (const KeyValue& record : *page) inodes.push_back(parse_key_number(record.key));
  return inodes;
}

std::string make_deletion_record_key(InodeId inode) {
  return fmt::format("{}{:016x}", kDeletionRecordPrefix, inode);
}

StatusOr<InodeId> parse_deletion_record_key(std::string_view key) {
  InodeId inode = 0;
  if (key.starts_with(kDeletionRecordPrefix)) {
    std::from_chars(key.data() + kDeletionRecordPrefix.size(), key.data() + key.size(), inode, 16);
  }
  if (key != make_deletion_record_key(inode)) {
    return make_error(EBADMSG, "etcd key {:?} is not a deletion record", key);
  }
  return inode;
}

}  // namespace ldfs
