#include "namespace/unlinked_files.h"

#include <absl/strings/numbers.h>

#include "namespace/deletion_record.h"

namespace ldfs {
namespace {

constexpr std::string_view kNamePrefix = "unlinked/";

}  // namespace

EntryName make_unlinked_name(InodeId inode) {
  return {0, fmt::format("{}{:016x}", kNamePrefix, inode)};
}

bool is_unlinked_name(const EntryName& name) {
  return name.parent == 0 && name.name.starts_with(kNamePrefix);
}

std::string get_unlinked_key_prefix() { return make_entry_key({0, std::string(kNamePrefix)}); }

UnlinkedFile decode_unlinked_file(InodeId inode, std::string_view value) {
  const auto attributes = decode_stored_value<StoredAttributes>("", value);
  return {inode, attributes.ok() ? attributes->access_time : Duration{}};
}

std::optional<UnlinkedFile> find_unlinked_file(const WriteSet& writes) {
  if (writes.empty()) return std::nullopt;
  const std::string prefix = get_unlinked_key_prefix();
  const auto found = writes.lower_bound(prefix);
  InodeId inode = 0;
  const bool is_found = found != writes.end() && found->first.starts_with(prefix) &&
                        absl::SimpleHexAtoi(found->first.substr(prefix.size()), &inode);
  if (!is_found) return std::nullopt;
  return decode_unlinked_file(inode, found->second.value_or(""));
}

StatusOr<bool> delete_unlinked_file(StoreView& view, InodeId inode) {
  const std::string entry_key = make_entry_key(make_unlinked_name(inode));
  const StatusOr<VersionedValue> entry = view.read_key(entry_key);
  LDFS_RETURN_IF_ERROR(entry.status());
  if (entry->revision == 0) return false;
  view.remove_key(entry_key);
  view.remove_key(make_name_key(inode));
  view.put_key(make_deletion_record_key(inode), "");
  return true;
}

}  // namespace ldfs
