#include "simulator/simulated_key_value_store.h"

#include <set>

#include "runtime/future.h"

namespace ldfs {
namespace {

void check_limits(const Transaction& transaction) {
  size_t byte_count = 0;
  std::set<std::string_view> modified_keys;
  const auto add_modification = [&](const std::string& key, size_t value_size) {
    byte_count += key.size() + value_size;
    const bool is_first = modified_keys.insert(key).second;
    LDFS_CHECK(is_first, "the transaction modifies key {:?} twice", key);
  };
  for (const auto& comparison : transaction.comparisons) byte_count += comparison.key.size();
  for (const auto& read : transaction.reads) byte_count += read.key.size() + read.end_key.size();
  for (const auto& put : transaction.puts) add_modification(put.key, put.value.size());
  for (const auto& key : transaction.removals) add_modification(key, 0);
  const size_t operation_count =
      std::max(transaction.comparisons.size(), transaction.reads.size() + modified_keys.size());
  LDFS_CHECK(operation_count <= kMaxTransactionOperations, "operation_count={}", operation_count);
  LDFS_CHECK(byte_count <= kMaxTransactionBytes, "byte_count={}", byte_count);
}

}  // namespace

TransactionResult KeyValueDatabase::apply_transaction(const Transaction& transaction) {
  check_limits(transaction);
  ++transaction_count_;
  for (const auto& [key, revision] : transaction.comparisons) {
    const auto entry = entries_.find(key);
    if (revision != (entry == entries_.end() ? 0 : entry->second.revision)) {
      return {.succeeded = false, .revision = revision_};
    }
  }
  TransactionResult result{.succeeded = true};
  for (const auto& read : transaction.reads) result.reads.push_back(read_range(read));
  size_t change_count = transaction.puts.size();
  for (const auto& [key, value] : transaction.puts) entries_[key] = {key, value, revision_ + 1};
  for (const auto& key : transaction.removals) change_count += entries_.erase(key);
  if (change_count > 0) ++revision_;
  result.revision = revision_;
  return result;
}

void KeyValueDatabase::replace_contents(std::map<std::string, KeyValue> entries,
                                        Revision revision) {
  entries_ = std::move(entries);
  revision_ = revision;
  ++replacement_count_;
}

std::vector<KeyValue> KeyValueDatabase::read_range(const Transaction::Read& read) {
  const std::string end_key = read.end_key.empty() ? read.key + '\0' : read.end_key;
  std::vector<KeyValue> values;
  for (auto entry = entries_.lower_bound(read.key);
       entry != entries_.end() && entry->first < end_key; ++entry) {
    ++visited_key_count_;
    if (read.limit == 0 || values.size() < read.limit) values.push_back(entry->second);
  }
  return values;
}

Task<StatusOr<TransactionResult>> SimulatedKeyValueStore::execute(Transaction transaction) {
  const Duration timeout = database_.options_.timeout;
  const TransactionFault fault = select_fault(transaction);
  const Future<StatusOr<TransactionResult>> reply(clock_);
  Callback run_transaction = [&database = database_, transaction = std::move(transaction), reply,
                              fault, reply_latency = draw_latency(),
                              replacement_count = database_.replacement_count_] {
    if (replacement_count != database.replacement_count_) return;
    const uint64_t earlier_count = database.visited_key_count_;
    TransactionResult result = database.apply_transaction(transaction);
    if (fault == TransactionFault::kLoseReply) return;
    const Duration visit_time =
        (database.visited_key_count_ - earlier_count) * database.options_.key_visit_time;
    database.events_.schedule(
        visit_time + reply_latency,
        [reply, result = std::move(result)]() mutable { reply.set_value(std::move(result)); });
  };
  if (fault == TransactionFault::kHold) {
    held_transactions_.push_back(std::move(run_transaction));
  } else if (fault == TransactionFault::kRunAfterTimeout) {
    database_.events_.schedule(database_.random_.draw_duration(timeout, 3 * timeout),
                               std::move(run_transaction));
  } else if (fault != TransactionFault::kLoseRequest) {
    database_.events_.schedule(draw_latency(), std::move(run_transaction));
  }
  Timer timer(clock_);
  timer.start(timeout, [reply] { reply.set_value(make_error(ETIMEDOUT, "etcd did not reply")); });
  co_return co_await reply;
}

void SimulatedKeyValueStore::release_transactions() {
  for (Callback& run_transaction : std::exchange(held_transactions_, {})) run_transaction();
}

TransactionFault SimulatedKeyValueStore::select_fault(const Transaction& transaction) {
  using enum TransactionFault;
  if (!database_.options_.is_available) return kLoseRequest;
  if (fault_selector_) return fault_selector_(transaction);
  if (!database_.random_.draw_bool(database_.options_.unknown_outcome_probability)) return kNone;
  return database_.random_.draw_choice({kLoseRequest, kLoseReply, kRunAfterTimeout});
}

Duration SimulatedKeyValueStore::draw_latency() {
  const KeyValueDatabaseOptions& options = database_.options_;
  return database_.random_.draw_duration(options.min_latency, options.max_latency);
}

}  // namespace ldfs
