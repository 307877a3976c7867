#include "namespace/usage/usage_progress.h"

#include "namespace/usage/accounts.h"

namespace ldfs {
namespace {

constexpr const char* kCollectorKey = "Mcollector";
// Holds the last inode that charge_next_inodes() has charged, or kAllInodes.
constexpr const char* kChargedInodeKey = "Mcharged";
constexpr InodeId kAllInodes = UINT64_MAX;
constexpr uint32_t kInodePageSize = 512;

}  // namespace

StatusOr<std::map<GroupId, Version>> start_collection(NamespaceView& view, uint64_t token) {
  const StatusOr<VersionedValue> collector = view.read_key(kCollectorKey);
  LDFS_RETURN_IF_ERROR(collector.status());
  const auto pairs = view.read_range(make_kind_range(KeyKind::kGroupProgress, UINT32_MAX));
  LDFS_RETURN_IF_ERROR(pairs.status());
  std::map<GroupId, Version> versions;
  for (const KeyValue& pair : *pairs) {
    const NumberList numbers =
        decode_record<NumberList>(pair.key, pair.value).value_or(NumberList{});
    if (collector->revision == 0 || numbers.size() != 2) {
      view.remove_key(pair.key);
    } else {
      versions[parse_key_number(pair.key)] = {static_cast<Epoch>(numbers[0]), numbers[1]};
    }
  }
  view.put_key(kCollectorKey, encode_record(NumberRecord{token}));
  return versions;
}

Status check_collector(const NamespaceView& view, uint64_t token) {
  const auto collector = read_record<NumberRecord>(view, kCollectorKey);
  LDFS_RETURN_IF_ERROR(collector.status());
  if (collector->value.number == token) return OkStatus();
  return make_error(ESTALE, "another manager has collected the usage meanwhile");
}

void write_group_progress(NamespaceView& view, GroupId group, Version version) {
  view.put_key(make_key(KeyKind::kGroupProgress, group),
               encode_record(NumberList{version.epoch, version.index}));
}

StatusOr<bool> charge_next_inodes(NamespaceView& view) {
  const auto charged = read_record<NumberRecord>(view, kChargedInodeKey);
  LDFS_RETURN_IF_ERROR(charged.status());
  if (charged->value.number == kAllInodes) return true;
  const auto pairs = view.read_range(make_kind_range(
      KeyKind::kInode, kInodePageSize, make_key(KeyKind::kInode, charged->value.number)));
  LDFS_RETURN_IF_ERROR(pairs.status());
  AccountUpdate update(view);
  for (const KeyValue& pair : *pairs)
    LDFS_RETURN_IF_ERROR(update.charge_inode(parse_key_number(pair.key)));
  LDFS_RETURN_IF_ERROR(update.write_changes());
  const bool is_last = pairs->size() < kInodePageSize;
  view.put_key(
      kChargedInodeKey,
      encode_record(NumberRecord{is_last ? kAllInodes : parse_key_number(pairs->back().key)}));
  return is_last;
}

void discard_usage_progress(NamespaceView& view) {
  view.remove_key(kCollectorKey);
  view.remove_key(kChargedInodeKey);
}

}  // namespace ldfs
