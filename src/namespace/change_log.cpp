#include "namespace/change_log.h"

#include <absl/strings/escaping.h>

#include "protocol/cryptography.h"

namespace ldfs {

bool is_copied_key(std::string_view key) {
  return std::ranges::any_of(kCopiedKeyPrefixes,
                             [&](std::string_view prefix) { return key.starts_with(prefix); });
}

void log_changes(const WriteSet& writes, const KeyCache& cache, Transaction& transaction) {
  std::set<std::string_view> unchanged_keys;  // An open for writing only raises the revision.
  for (const auto& [key, revision] : transaction.comparisons) {
    const auto write = writes.find(key);
    if (write != writes.end() && write->second == cache.keys.at(key).contents.value) {
      unchanged_keys.insert(key);
    }
  }
  std::vector<StoredChange> changes;
  for (const auto& [key, value] : writes) {
    if (is_copied_key(key) && !unchanged_keys.contains(key)) changes.push_back({key, value});
  }
  if (changes.empty()) return;
  // A transaction changes a key that it compares, so no two commits have the same digest.
  const Key digest = sign_values({}, "change log", transaction.comparisons, changes);
  transaction.puts.push_back(
      {std::string(kChangeLogPrefix) + absl::BytesToHexString(encode(digest).substr(0, 16)),
       encode_stored_value(changes)});
}

}  // namespace ldfs
