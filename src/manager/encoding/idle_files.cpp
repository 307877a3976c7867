#include "manager/encoding/idle_files.h"

#include "namespace/file_encodings.h"

namespace ldfs {
namespace {

constexpr uint32_t kPageSize = 1024;

}  // namespace

// The accounts have each file's bytes, and the servers report writes even if the writer has died.
StatusOr<IdleFilePage> list_idle_files(const NamespaceView& view,
                                       const IdleEncodingOptions& options, Duration now,
                                       InodeId start_after) {
  const auto accounts = view.read_range(make_kind_range(
      KeyKind::kInodeAccount, kPageSize, make_key(KeyKind::kInodeAccount, start_after)));
  LDFS_RETURN_IF_ERROR(accounts.status());
  IdleFilePage page;
  if (accounts->size() == kPageSize) page.last_inode = parse_key_number(accounts->back().key);
  for (const KeyValue& pair : *accounts) {
    const auto account = decode_record<AccountRecord>(pair.key, pair.value);
    LDFS_RETURN_IF_ERROR(account.status());
    if (account->kind != ChargeKind::kFile ||
        account->usage.byte_count < std::max<uint64_t>(options.min_file_bytes, 1)) {
      continue;
    }
    const InodeId inode = parse_key_number(pair.key);
    const auto record = read_record<InodeRecord>(view, make_key(KeyKind::kInode, inode));
    LDFS_RETURN_IF_ERROR(record.status());
    const StatusOr<FileEncoding> encoding = read_file_encoding(view, inode);
    LDFS_RETURN_IF_ERROR(encoding.status());
    const Attributes& attributes = record->value.attributes;
    if (attributes.is_regular_file() && !encoding->is_clean &&
        std::max(attributes.change_time, encoding->open_time) <= now - options.idle_time) {
      page.files.push_back(attributes.layout);
    }
  }
  return page;
}

}  // namespace ldfs
