#include "namespace/removed_logs.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/pointer_log_name.h"

namespace ldfs {
namespace {

std::optional<uint64_t> parse_log_number(std::string_view name, std::string_view suffix = "") {
  if (!name.starts_with(kPointerLogPrefix) || !name.ends_with(suffix)) return std::nullopt;
  name.remove_suffix(suffix.size());
  name.remove_prefix(kPointerLogPrefix.size());
  uint64_t number = 0;
  const bool is_valid = absl::SimpleAtoi(std::string(name.substr(0, name.find('-'))), &number);
  return is_valid ? std::optional(number) : std::nullopt;
}

// A full record evicts its lowest number, so no evicted number exceeds any that it still has.
bool may_be_removed(const NumberList& numbers, uint64_t number) {
  return std::ranges::count(numbers, number) > 0 ||
         (numbers.size() >= kMaxRemovedLogCount && number < std::ranges::min(numbers));
}

}  // namespace

Status record_log_removal(NamespaceView& view, const EntryName& name, uint32_t mode) {
  const std::optional<uint64_t> number = parse_log_number(name.name);
  if (!number || (mode & ALLPERMS) == kFinishedLogMode) return OkStatus();
  const std::string key = make_key(KeyKind::kRemovedLogs, name.parent);
  auto stored = read_record<NumberList>(view, key);
  LDFS_RETURN_IF_ERROR(stored.status());
  NumberList& numbers = stored->value;
  numbers.push_back(*number);
  if (numbers.size() > kMaxRemovedLogCount) numbers.erase(std::ranges::min_element(numbers));
  view.put_key(key, encode_record(numbers));
  return OkStatus();
}

Status answer_log_query(NamespaceView& view, const EntryName& name) {
  const std::optional<uint64_t> number = parse_log_number(name.name, kLogQuerySuffix);
  if (!number) return OkStatus();
  const auto numbers = read_record<NumberList>(view, make_key(KeyKind::kRemovedLogs, name.parent));
  if (!numbers.ok() || may_be_removed(numbers->value, *number)) return numbers.status();
  return make_error(kUnremovedLogError, "the log {:?} has not been removed", name.name);
}

}  // namespace ldfs
