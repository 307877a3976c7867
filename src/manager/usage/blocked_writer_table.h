#pragma once

#include <absl/container/btree_map.h>

#include "namespace/usage/accounts.h"

namespace ldfs {

// Decides which writes the servers refuse. They match the owner and the directories in a capability
// against the full accounts. A capability dates from the open, so the table also lists the files
// that the servers have since admitted or refused wrongly.
class BlockedWriterTable {
 public:
  // `ids` is sorted.
  void set_full_accounts(const std::vector<AccountId>& ids, TimePoint now);
  bool has_full_accounts() const { return !full_times_.empty(); }
  // `account` is the result of AccountUpdate::find_full_account() for `file`.
  void record_change(InodeId file, std::optional<AccountId> account, TimePoint poll_time);
  void record_refusal(InodeId file, std::optional<AccountId> account);
  BlockedWriters build_list() const;

 private:
  void add_file(InodeId file, std::optional<AccountId> account);

  absl::btree_map<AccountId, TimePoint> full_times_;  // When each became full.
  // The account that blocks each file, or nothing if it is exempt.
  absl::btree_map<InodeId, std::optional<AccountId>> files_;
};

}  // namespace ldfs
