#include "namespace/usage/accounts.h"

#include <tuple>

#include "namespace/file_encodings.h"

namespace ldfs {
namespace {

std::string make_index_key(KeyKind index, AccountId id) {
  return static_cast<char>(index) + id.make_key();
}

ChargeKind choose_charge_kind(const VersionedRecord<InodeRecord>& record, ChargeKind old_kind) {
  if (!record.exists()) {
    const bool was_directory =
        old_kind == ChargeKind::kDirectory || old_kind == ChargeKind::kRemovedDirectory;
    return was_directory ? ChargeKind::kRemovedDirectory : ChargeKind::kNone;
  }
  if (record.value.attributes.is_directory()) return ChargeKind::kDirectory;
  return record.value.first_link.name.empty() ? ChargeKind::kUnlinkedFile : ChargeKind::kFile;
}

bool is_file(ChargeKind kind) {
  return kind == ChargeKind::kFile || kind == ChargeKind::kUnlinkedFile;
}

Status make_quota_error(AccountId id, uint64_t limit, std::string_view unit) {
  return make_error(EDQUOT, "the quota of {} {} allows {} {}; see `ldfs quota show`",
                    id.is_user() ? "uid" : "the directory with inode", id.number, limit, unit);
}

}  // namespace

StatusOr<std::vector<AccountId>> list_accounts(const NamespaceView& view, KeyKind index,
                                               uint32_t limit,
                                               std::optional<AccountId> start_after) {
  const auto pairs = view.read_range(
      make_kind_range(index, limit, start_after ? make_index_key(index, *start_after) : ""));
  LDFS_RETURN_IF_ERROR(pairs.status());
  std::vector<AccountId> ids;
  for (const KeyValue& pair : *pairs) {
    const std::string key = pair.key.substr(1);
    ids.push_back({static_cast<KeyKind>(key[0]), parse_key_number(key)});
  }
  return ids;
}

StatusOr<AccountRecord*> AccountUpdate::load_account(AccountId id) {
  auto position = accounts_.find(id);
  if (position == accounts_.end()) {
    const StatusOr<AccountRecord> record = read_account(view_, id);
    LDFS_RETURN_IF_ERROR(record.status());
    position = accounts_.emplace(id, Account{*record, *record}).first;
  }
  return &position->second.current;
}

StatusOr<std::vector<std::pair<AccountId, AccountRecord*>>> AccountUpdate::load_payers(
    const AccountRecord& account) {
  // A removed directory keeps its depth in a tree that may move down afterwards.
  constexpr size_t kMaxPayerCount = 64 * kMaxDirectoryDepth;
  std::vector<std::pair<AccountId, AccountRecord*>> payers;
  if (account.kind == ChargeKind::kNone) return payers;
  for (AccountId id = make_user_account_id(account.uid); id != make_inode_account_id(0);) {
    const StatusOr<AccountRecord*> payer = load_account(id);
    LDFS_RETURN_IF_ERROR(payer.status());
    payers.emplace_back(id, *payer);
    if (payers.size() > kMaxPayerCount)
      return make_error(EIO, "the accounts above inode {} form a cycle", account.parent);
    id = make_inode_account_id(id.is_user() ? account.parent : (*payer)->parent);
  }
  return payers;
}

Status AccountUpdate::add_share(const AccountRecord& account, int sign) {
  const auto payers = load_payers(account);
  LDFS_RETURN_IF_ERROR(payers.status());
  const auto add = [sign](uint64_t& total, uint64_t value) {
    total = sign > 0 ? total + value : total - value;
  };
  for (const auto& [id, payer] : *payers) {
    add(payer->usage.file_count, account.kind == ChargeKind::kFile ? 1 : 0);
    add(payer->usage.directory_count, account.kind == ChargeKind::kDirectory ? 1 : 0);
    add(payer->unlinked_file_count, account.kind == ChargeKind::kUnlinkedFile ? 1 : 0);
    // The owner of a directory does not pay for its contents.
    if (id.is_user() && !is_file(account.kind)) continue;
    add(payer->usage.byte_count, account.usage.byte_count);
    add(payer->usage.file_count, account.usage.file_count);
    add(payer->usage.directory_count, account.usage.directory_count);
    add(payer->unlinked_file_count, account.unlinked_file_count);
  }
  return OkStatus();
}

Status AccountUpdate::charge_inode(InodeId inode) {
  if (inode <= kRootInode) return OkStatus();
  const auto record = read_record<InodeRecord>(view_, make_key(KeyKind::kInode, inode));
  LDFS_RETURN_IF_ERROR(record.status());
  const StatusOr<AccountRecord*> loaded = load_account(make_inode_account_id(inode));
  LDFS_RETURN_IF_ERROR(loaded.status());
  AccountRecord& account = **loaded;
  const ChargeKind kind = choose_charge_kind(*record, account.kind);
  const uint32_t uid = record->value.attributes.uid;
  // An inode without a name stays below its last directory, so that it escapes no limit.
  const EntryName& link = record->value.first_link;
  const InodeId parent = link.name.empty() ? account.parent : link.parent;
  if (std::tie(kind, uid, parent) == std::tie(account.kind, account.uid, account.parent))
    return OkStatus();

  const StatusOr<AccountRecord*> parent_account =
      load_account(make_inode_account_id(std::max(parent, kRootInode)));
  LDFS_RETURN_IF_ERROR(parent_account.status());
  if ((*parent_account)->kind == ChargeKind::kNone) LDFS_RETURN_IF_ERROR(charge_inode(parent));
  LDFS_RETURN_IF_ERROR(add_share(account, -1));
  std::tie(account.kind, account.uid, account.parent) = std::tie(kind, uid, parent);
  if (kind == ChargeKind::kRemovedDirectory) account.limits = {};
  if (kind == ChargeKind::kNone) account = {};
  return add_share(account, 1);
}

Status AccountUpdate::set_group_bytes(InodeId inode, std::span<const GroupBytes> updates) {
  const StatusOr<AccountRecord*> loaded = load_account(make_inode_account_id(inode));
  LDFS_RETURN_IF_ERROR(loaded.status());
  AccountRecord& account = **loaded;
  if (account.kind == ChargeKind::kNone) LDFS_RETURN_IF_ERROR(charge_inode(inode));
  if (!is_file(account.kind)) return OkStatus();
  const StatusOr<uint64_t> min_bytes = read_min_usage_bytes(view_, inode);
  LDFS_RETURN_IF_ERROR(min_bytes.status());
  LDFS_RETURN_IF_ERROR(add_share(account, -1));
  account.group_runs = update_group_runs(account.group_runs, updates);
  account.usage.byte_count = std::max(sum_group_runs(account.group_runs), *min_bytes);
  return add_share(account, 1);
}

Status AccountUpdate::set_limits(AccountId id, QuotaLimits limits) {
  if (!id.is_user()) LDFS_RETURN_IF_ERROR(charge_inode(id.number));
  const StatusOr<AccountRecord*> account = load_account(id);
  LDFS_RETURN_IF_ERROR(account.status());
  (*account)->limits = limits;
  return OkStatus();
}

StatusOr<std::optional<AccountId>> AccountUpdate::find_full_account(InodeId file) {
  const StatusOr<AccountRecord*> account = load_account(make_inode_account_id(file));
  LDFS_RETURN_IF_ERROR(account.status());
  const auto payers = load_payers(**account);
  LDFS_RETURN_IF_ERROR(payers.status());
  for (const auto& [id, payer] : *payers) {
    if (payer->is_full()) return id;
  }
  return std::nullopt;
}

Status AccountUpdate::check_limits() const {
  for (const auto& [id, account] : accounts_) {
    const Usage& old_usage = account.stored.usage;
    const Usage& usage = account.current.usage;
    const auto& [byte_limit, file_limit] = account.current.limits;
    if (file_limit != 0 && usage.count_inodes() > std::max(file_limit, old_usage.count_inodes()))
      return make_quota_error(id, file_limit, "files and directories");
    if ((byte_limit != 0 && usage.byte_count > std::max(byte_limit, old_usage.byte_count)) ||
        (account.stored.is_full() && usage.file_count > old_usage.file_count)) {
      return make_quota_error(id, byte_limit, "bytes");
    }
  }
  return OkStatus();
}

void AccountUpdate::update_index(KeyKind index, AccountId id, bool was_listed, bool is_listed) {
  if (is_listed && !was_listed) view_.put_key(make_index_key(index, id), "");
  if (was_listed && !is_listed) view_.remove_key(make_index_key(index, id));
}

Status AccountUpdate::write_changes() {
  int64_t added_quota_count = 0;
  for (auto& [id, account] : accounts_) {
    auto& [stored, current] = account;
    if (current.kind == ChargeKind::kRemovedDirectory && current.unlinked_file_count == 0)
      current = {};
    if (current == stored) continue;
    if (current == AccountRecord{}) {
      view_.remove_key(id.make_key());
    } else {
      view_.put_key(id.make_key(), encode_record(current));
    }
    update_index(KeyKind::kQuota, id, stored.has_limits(), current.has_limits());
    update_index(KeyKind::kFullAccount, id, stored.is_full(), current.is_full());
    added_quota_count += int{current.has_limits()} - int{stored.has_limits()};
  }
  accounts_.clear();
  if (added_quota_count == 0) return OkStatus();
  auto count = read_record<NumberRecord>(view_, std::string(kQuotaCountKey));
  LDFS_RETURN_IF_ERROR(count.status());
  count->value.number += added_quota_count;
  if (count->value.number > kMaxQuotaCount)
    return make_error(ENOSPC, "the cluster has the limit of {} quotas", kMaxQuotaCount);
  view_.put_key(std::string(kQuotaCountKey), encode_record(count->value));
  return OkStatus();
}

Status charge_written_inodes(NamespaceView& view, QuotaCheck check, InodeId new_inode) {
  const char letter = static_cast<char>(KeyKind::kInode);
  const WriteSet& writes = view.get_writes();
  AccountUpdate update(view);
  if (new_inode != 0) update.add_new_inode(new_inode);
  for (auto write = writes.lower_bound(std::string(1, letter));
       write != writes.end() && write->first.starts_with(letter); ++write) {
    LDFS_RETURN_IF_ERROR(update.charge_inode(parse_key_number(write->first)));
  }
  if (check == QuotaCheck::kEnforce) LDFS_RETURN_IF_ERROR(update.check_limits());
  return update.write_changes();
}

}  // namespace ldfs
