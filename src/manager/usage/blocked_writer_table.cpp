#include "manager/usage/blocked_writer_table.h"

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr size_t kMaxFileCount = 4096;
// Changes within this time after an account has become full may precede the servers' refusals.
constexpr Duration kPropagationTime = 500ms;

}  // namespace

void BlockedWriterTable::set_full_accounts(const std::vector<AccountId>& ids, TimePoint now) {
  absl::erase_if(full_times_,
                 [&](const auto& entry) { return !std::ranges::binary_search(ids, entry.first); });
  for (const AccountId id : ids) full_times_.try_emplace(id, now);
  absl::erase_if(files_, [this](const auto& entry) {
    return entry.second ? !full_times_.contains(*entry.second) : full_times_.empty();
  });
}

void BlockedWriterTable::record_change(InodeId file, std::optional<AccountId> account,
                                       TimePoint poll_time) {
  if (!account) return;
  const auto full_time = full_times_.find(*account);
  if (files_.contains(file) ||
      (full_time != full_times_.end() && poll_time - full_time->second >= kPropagationTime)) {
    hit_probe<"usage.file_blocked">();
    add_file(file, account);
  }
}

void BlockedWriterTable::record_refusal(InodeId file, std::optional<AccountId> account) {
  if (account) return;
  hit_probe<"usage.file_exempted">();
  add_file(file, std::nullopt);
}

void BlockedWriterTable::add_file(InodeId file, std::optional<AccountId> account) {
  if (!files_.contains(file) && files_.size() >= kMaxFileCount) files_.erase(files_.begin());
  files_[file] = account;
}

BlockedWriters BlockedWriterTable::build_list() const {
  BlockedWriters list;
  for (const auto& [id, time] : full_times_) {
    if (id.is_user()) {
      list.uids.push_back(id.number);
    } else {
      list.directories.push_back(id.number);
    }
  }
  for (const auto& [file, account] : files_)
    (account ? list.blocked_files : list.exempt_files).push_back(file);
  return list;
}

}  // namespace ldfs
