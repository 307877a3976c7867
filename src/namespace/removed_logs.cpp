#include "namespace/removed_logs.h"

#include <absl/strings/numbers.h>

#include "common/pointer_log_name.h"

namespace ldfs {
namespace {

using LogNumbers = std::vector<uint64_t>;

std::optional<uint64_t> parse_log_number(std::string_view name, std::string_view suffix = "") {
  if (!name.starts_with(kPointerLogPrefix) || !name.ends_with(suffix)) return std::nullopt;
  name.remove_suffix(suffix.size());
  uint64_t number = 0;
  const bool is_valid =
      absl::SimpleAtoi(std::string(name.substr(kPointerLogPrefix.size())), &number);
  return is_valid ? std::optional(number) : std::nullopt;
}

}  // namespace

std::string make_removed_logs_key(InodeId directory) {
  return fmt::format("{}{:016x}", kRemovedLogsKeyPrefix, directory);
}

Status record_log_removal(StoreView& view, const EntryName& name) {
  const std::optional<uint64_t> number = parse_log_number(name.name);
  if (!number) return OkStatus();
  const std::string key = make_removed_logs_key(name.parent);
  auto stored = read_stored_value<LogNumbers>(view, key);
  LDFS_RETURN_IF_ERROR(stored.status());
  LogNumbers& numbers = stored->value;
  if (numbers.size() >= kMaxRemovedLogCount) numbers.erase(numbers.begin());
  numbers.push_back(*number);
  view.put_key(key, encode_stored_value(numbers));
  return OkStatus();
}

Status answer_log_query(StoreView& view, const EntryName& name) {
  const std::optional<uint64_t> number = parse_log_number(name.name, kLogQuerySuffix);
  if (!number) return OkStatus();
  const auto numbers = read_stored_value<LogNumbers>(view, make_removed_logs_key(name.parent));
  if (!numbers.ok() || std::ranges::count(numbers->value, *number) > 0) return numbers.status();
  return make_error(kUnremovedLogError, "the log {:?} has not been removed", name.name);
}

}  // namespace ldfs
