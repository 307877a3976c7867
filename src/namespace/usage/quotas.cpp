#include "namespace/usage/quotas.h"

#include <unistd.h>

#include "namespace/request_executor.h"

namespace ldfs {
namespace {

constexpr uint32_t kQuotaPageSize = 128;

StatusOr<std::string> read_path(const NamespaceView& view, InodeId directory) {
  std::string path;
  while (directory > kRootInode) {
    const auto record = read_record<InodeRecord>(view, make_key(KeyKind::kInode, directory));
    LDFS_RETURN_IF_ERROR(record.status());
    path.insert(0, "/" + record->value.first_link.name);
    directory = record->value.first_link.parent;
  }
  return path.empty() ? "/" : path;
}

Status append_entry(const NamespaceView& view, AccountId id, std::vector<QuotaEntry>& entries) {
  const StatusOr<AccountRecord> account = read_account(view, id);
  LDFS_RETURN_IF_ERROR(account.status());
  if (id.is_user()) {
    entries.push_back({.uid = id.number, .usage = account->usage, .limits = account->limits});
    return OkStatus();
  }
  const StatusOr<std::string> path = read_path(view, id.number);
  LDFS_RETURN_IF_ERROR(path.status());
  entries.push_back({std::nullopt, id.number, *path, account->usage, account->limits});
  return OkStatus();
}

// `cursor` is empty, or the key of the last account of the previous page.
StatusOr<std::vector<AccountId>> list_account_page(const NamespaceView& view,
                                                   const std::string& cursor) {
  std::vector<AccountId> ids;
  AccountId start_after = make_inode_account_id(0);
  if (cursor.empty() || cursor.front() == static_cast<char>(KeyKind::kUserAccount)) {
    const auto users =
        view.read_range(make_kind_range(KeyKind::kUserAccount, kQuotaPageSize, cursor));
    LDFS_RETURN_IF_ERROR(users.status());
    for (const KeyValue& user : *users)
      ids.push_back({KeyKind::kUserAccount, parse_key_number(user.key)});
    if (ids.size() == kQuotaPageSize) return ids;
  } else {
    start_after.number = parse_key_number(cursor);
  }
  const auto directories = list_accounts(view, KeyKind::kQuota, kQuotaPageSize, start_after);
  LDFS_RETURN_IF_ERROR(directories.status());
  ids.insert(ids.end(), directories->begin(), directories->end());
  return ids;
}

}  // namespace

StatusOr<std::vector<InodeId>> list_quota_directories(const NamespaceView& view,
                                                      InodeId directory) {
  const auto quota_count = read_record<NumberRecord>(view, std::string(kQuotaCountKey));
  LDFS_RETURN_IF_ERROR(quota_count.status());
  std::vector<InodeId> directories;
  while (quota_count->value.number != 0 && directory != 0) {
    const StatusOr<AccountRecord> account = read_account(view, make_inode_account_id(directory));
    LDFS_RETURN_IF_ERROR(account.status());
    if (account->limits.byte_limit != 0) directories.push_back(directory);
    directory = account->parent;
  }
  return directories;
}

StatusOr<std::vector<QuotaEntry>> list_quotas(const NamespaceReader& reader) {
  const NamespaceView view(reader, 0);
  const auto ids = list_accounts(view, KeyKind::kQuota, kMaxQuotaCount);
  LDFS_RETURN_IF_ERROR(ids.status());
  std::vector<QuotaEntry> entries;
  for (const AccountId id : *ids) LDFS_RETURN_IF_ERROR(append_entry(view, id, entries));
  return entries;
}

StatusOr<Usage> RequestExecutor::execute(const GetUsageRequest& request) {
  const auto entry = resolver_.find_entry(request.location, /*follows_last_link=*/true);
  LDFS_RETURN_IF_ERROR(entry.status());
  const bool is_directory = entry->attributes.is_directory();
  if (is_directory) LDFS_RETURN_IF_ERROR(resolver_.check_access(*entry, R_OK));
  StatusOr<AccountRecord> account = read_account(view_, make_inode_account_id(entry->get_inode()));
  LDFS_RETURN_IF_ERROR(account.status());
  if (!is_directory) account->usage.file_count = 1;
  return account->usage;
}

StatusOr<EmptyReply> RequestExecutor::execute(const SetQuotaRequest& request) {
  AccountId id = make_user_account_id(request.uid.value_or(0));
  if (!request.uid) {
    const auto entry = resolver_.find_entry(request.location, /*follows_last_link=*/true);
    LDFS_RETURN_IF_ERROR(entry.status());
    LDFS_RETURN_IF_ERROR(check_entry_type(*entry, /*is_directory=*/true));
    id = make_inode_account_id(entry->get_inode());
  }
  const StatusOr<AccountRecord> account = read_account(view_, id);
  LDFS_RETURN_IF_ERROR(account.status());
  AccountUpdate update(view_);
  LDFS_RETURN_IF_ERROR(
      update.set_limits(id, {request.byte_limit.value_or(account->limits.byte_limit),
                             request.file_limit.value_or(account->limits.file_limit)}));
  LDFS_RETURN_IF_ERROR(update.write_changes());
  return EmptyReply{};
}

StatusOr<ListQuotasReply> RequestExecutor::execute(const ListQuotasRequest& request) {
  const auto ids = list_account_page(view_, request.cursor);
  LDFS_RETURN_IF_ERROR(ids.status());
  const auto is_visible = [&](AccountId id) {
    if (environment_.identity.role != Role::kUser) return true;
    if (id.is_user()) return id.number == environment_.user.uid;
    return execute(GetUsageRequest{.location = {.base = id.number}}).ok();
  };
  ListQuotasReply reply;
  for (const AccountId id : *ids) {
    if (is_visible(id)) LDFS_RETURN_IF_ERROR(append_entry(view_, id, reply.entries));
  }
  if (ids->size() >= kQuotaPageSize) reply.next_cursor = ids->back().make_key();
  return reply;
}

}  // namespace ldfs
