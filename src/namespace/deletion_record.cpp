#include "namespace/deletion_record.h"

#include <charconv>

namespace ldfs {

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
