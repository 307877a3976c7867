#include "namespace/unlinked_files.h"

#include "namespace/deletion_record.h"
#include "namespace/extended_attributes.h"
#include "namespace/file_encodings.h"
#include "namespace/records.h"
#include "namespace/usage/accounts.h"

namespace ldfs {
namespace {

// A value that cannot be decoded counts as that of an old file.
UnlinkedFile decode_unlinked_file(std::string_view key, std::string_view value) {
  const NumberRecord time = decode_record<NumberRecord>(key, value).value_or(NumberRecord{});
  return {parse_key_number(key), Duration(static_cast<Duration::rep>(time.number))};
}

}  // namespace

Transaction::Put encode_unlinked_file(const UnlinkedFile& file) {
  return {make_key(KeyKind::kUnlinkedFile, file.inode),
          encode_record(NumberRecord{static_cast<uint64_t>(file.access_time.count())})};
}

std::optional<UnlinkedFile> find_unlinked_file(const WriteSet& writes) {
  const std::string prefix(1, static_cast<char>(KeyKind::kUnlinkedFile));
  const auto found = writes.lower_bound(prefix);
  if (found == writes.end() || !found->first.starts_with(prefix)) return std::nullopt;
  return decode_unlinked_file(found->first, found->second.value_or(""));
}

StatusOr<std::vector<UnlinkedFile>> list_unlinked_files(const NamespaceView& view,
                                                        InodeId start_after, uint32_t limit) {
  const auto page = view.read_range(make_kind_range(KeyKind::kUnlinkedFile, limit,
                                                    make_key(KeyKind::kUnlinkedFile, start_after)));
  LDFS_RETURN_IF_ERROR(page.status());
  std::vector<UnlinkedFile> files;
  files.reserve(page->size());
  for (const KeyValue& file : *page) files.push_back(decode_unlinked_file(file.key, file.value));
  return files;
}

std::string make_replacement_key(InodeId inode) {
  std::string key = "Mreplaced";
  append_key_number(key, inode);
  return key;
}

Status remove_replacement_key(NamespaceView& view, InodeId inode) {
  std::string key = make_replacement_key(inode);
  const StatusOr<VersionedValue> replacement = view.read_key(key);
  if (replacement.ok() && replacement->revision != 0) view.remove_key(std::move(key));
  return replacement.status();
}

StatusOr<bool> delete_unlinked_file(NamespaceView& view, InodeId inode) {
  const std::string key = make_key(KeyKind::kUnlinkedFile, inode);
  const StatusOr<VersionedValue> file = view.read_key(key);
  LDFS_RETURN_IF_ERROR(file.status());
  if (file->revision == 0) return false;
  const auto record = read_record<InodeRecord>(view, make_key(KeyKind::kInode, inode));
  LDFS_RETURN_IF_ERROR(record.status());
  LDFS_RETURN_IF_ERROR(remove_inode_record(view, record->value));
  LDFS_RETURN_IF_ERROR(remove_file_encoding(view, inode));
  LDFS_RETURN_IF_ERROR(remove_replacement_key(view, inode));
  view.remove_key(key);
  add_deletion_record(view, inode);
  // charge_written_inodes() would visit all earlier files of the transaction again.
  AccountUpdate accounts(view);
  LDFS_RETURN_IF_ERROR(accounts.charge_inode(inode));
  LDFS_RETURN_IF_ERROR(accounts.write_changes());
  return true;
}

}  // namespace ldfs
