// The usage of each user, directory tree and file; see docs/internals/usage.md.
#pragma once

#include <map>
#include <optional>

#include "namespace/records.h"
#include "namespace/usage/group_runs.h"

namespace ldfs {

// Holds the number of accounts that have limits.
inline constexpr std::string_view kQuotaCountKey = "Mquotas";

struct AccountId {
  KeyKind kind = KeyKind::kInodeAccount;  // Or kUserAccount.
  uint64_t number = kRootInode;           // The inode or the uid.

  auto operator<=>(const AccountId&) const = default;
  bool is_user() const { return kind == KeyKind::kUserAccount; }
  std::string make_key() const { return ldfs::make_key(kind, number); }
};

inline AccountId make_user_account_id(uint32_t uid) { return {KeyKind::kUserAccount, uid}; }
inline AccountId make_inode_account_id(InodeId inode) { return {KeyKind::kInodeAccount, inode}; }

// `reader` is a NamespaceView or a NamespaceReader. An absent account is empty.
template <typename Reader>
StatusOr<AccountRecord> read_account(const Reader& reader, AccountId id) {
  auto record = read_record<AccountRecord>(reader, id.make_key());
  LDFS_RETURN_IF_ERROR(record.status());
  return std::move(record->value);
}

// Returns the first `limit` accounts after `start_after` in `index`: kQuota or kFullAccount.
StatusOr<std::vector<AccountId>> list_accounts(const NamespaceView& view, KeyKind index,
                                               uint32_t limit,
                                               std::optional<AccountId> start_after = {});

// Collects the changes of accounts in one transaction. After an error, the caller discards it.
class AccountUpdate {
 public:
  explicit AccountUpdate(NamespaceView& view) : view_(view) {}

  // Saves the lookup of an account that cannot exist, because this transaction has allocated
  // `inode`.
  void add_new_inode(InodeId inode) { accounts_.try_emplace(make_inode_account_id(inode)); }
  // Makes the inode count where its record says. A repetition changes nothing.
  Status charge_inode(InodeId inode);
  // Ignores an inode that is no regular file.
  Status set_group_bytes(InodeId inode, std::span<const GroupBytes> updates);
  Status set_limits(AccountId id, QuotaLimits limits);
  // Returns the owner of `file`, or a directory above it, that has reached its byte limit.
  StatusOr<std::optional<AccountId>> find_full_account(InodeId file);

  // Fails with EDQUOT if the changes raise a usage above its limit, or add a file to a full
  // account.
  Status check_limits() const;
  Status write_changes();

 private:
  struct Account {
    AccountRecord stored;
    AccountRecord current;
  };

  // The result stays valid.
  StatusOr<AccountRecord*> load_account(AccountId id);
  // Returns the accounts in which `account` counts: its owner, and then its ancestors.
  StatusOr<std::vector<std::pair<AccountId, AccountRecord*>>> load_payers(
      const AccountRecord& account);
  // Adds the share of `account` to those accounts, or subtracts it if `sign` is -1.
  Status add_share(const AccountRecord& account, int sign);
  void update_index(KeyKind index, AccountId id, bool was_listed, bool is_listed);

  NamespaceView& view_;
  std::map<AccountId, Account> accounts_;
};

enum class QuotaCheck : uint8_t { kSkip, kEnforce };

// Every transaction that writes or removes inode records calls this after its last such change.
Status charge_written_inodes(NamespaceView& view, QuotaCheck check = QuotaCheck::kSkip,
                             InodeId new_inode = 0);

}  // namespace ldfs
