#include "etcd/etcd_store.h"

#include <set>

namespace ldfs::etcd {
namespace {

constexpr Duration kTransactionTimeout = 6s;

// A manager that commits back to back would starve the others. So a commit that conflicts stores a
// waiter key instead, and the other managers delay their commits until that manager has committed.
constexpr Duration kWaiterTimeout = 50ms;
constexpr Duration kWaiterPollInterval = 500us;

// The trailer, and what etcd stores with each key.
constexpr uint64_t kRecordOverheadBytes = 64;

std::set<std::string> list_written_keys(const Transaction& transaction) {
  std::set<std::string> keys(transaction.removals.begin(), transaction.removals.end());
  for (const Transaction::Put& put : transaction.puts) keys.insert(put.key);
  return keys;
}

}  // namespace

EtcdStore::EtcdStore(Clock& clock, MemberClient& client, const LauncherOptions& options,
                     StoreHealth& health, Hooks hooks)
    : clock_(clock),
      client_(client),
      codec_(options.cluster_key.cluster_id),
      waiter_key_(kWaiterPrefix + options.local.name),
      health_(health),
      hooks_(std::move(hooks)),
      write_mutex_(clock, 1) {}

Task<StatusOr<TransactionResult>> EtcdStore::execute(Transaction transaction) {
  const bool is_read_only = transaction.puts.empty() && transaction.removals.empty();
  StatusOr<TransactionResult> result = co_await run_with_timeout(
      clock_, is_read_only ? execute_read(transaction) : execute_write(transaction),
      kTransactionTimeout, make_error(ETIMEDOUT, "the etcd transaction timed out"));
  if (get_errno(result.status()) != kDamageErrno) co_return result;
  hooks_.on_damage(result.status());
  co_return make_status(EAGAIN, get_message(result.status()));
}

Task<StatusOr<TransactionResult>> EtcdStore::execute_read(const Transaction& transaction) {
  StatusOr<Snapshot> snapshot = co_await read_snapshot(transaction, /*allows_stale_reads=*/false);
  if (!snapshot.ok()) co_return snapshot.status();
  co_return std::move(snapshot->result);
}

Task<StatusOr<TransactionResult>> EtcdStore::execute_write(const Transaction& transaction) {
  const auto lock = co_await write_mutex_.acquire(1);
  std::vector<Transaction::Put> waiter;
  for (Revision min_revision = 0;;) {
    StatusOr<Snapshot> snapshot = co_await read_after_waiters(transaction);
    if (snapshot.ok() && !snapshot->result.succeeded) {
      snapshot = co_await read_snapshot(transaction, /*allows_stale_reads=*/false);
    }
    if (!snapshot.ok()) co_return snapshot.status();
    if (snapshot->head.revision < min_revision) co_return make_token_error();
    if (!snapshot->result.succeeded) co_return std::move(snapshot->result);

    if (waiter.empty()) waiter = {codec_.encode_record({waiter_key_, "", snapshot->head.revision})};
    MemberTransaction commit = make_commit(transaction, *snapshot);
    commit.failure_puts = waiter;
    const StatusOr<TransactionResult> result = co_await client_.execute(std::move(commit));
    if (!result.ok()) co_return result.status();
    // This commit or another has produced the revision.
    min_revision = snapshot->result.revision = snapshot->head.revision;
    if (result->succeeded) co_return std::move(snapshot->result);
  }
}

Task<StatusOr<EtcdStore::Snapshot>> EtcdStore::read_snapshot(const Transaction& transaction,
                                                             bool allows_stale_reads) {
  std::set<std::string> keys = list_written_keys(transaction);
  for (const Transaction::Comparison& comparison : transaction.comparisons) {
    keys.insert(comparison.key);
  }
  MemberTransaction request{.reads = {{kHeadKey}, {kWaiterPrefix, kWaiterEnd}},
                            .allows_stale_reads = allows_stale_reads};
  for (const std::string& key : keys) request.reads.push_back({make_data_key(key)});
  for (const auto& [key, end_key, limit] : transaction.reads) {
    request.reads.push_back(
        {make_data_key(key), end_key.empty() ? "" : make_data_key(end_key), limit});
  }

  StatusOr<TransactionResult> response = co_await client_.execute(request);
  if (!response.ok()) co_return response.status();
  LDFS_CO_RETURN_IF_ERROR(hooks_.check_database());
  for (size_t index = 0; index < request.reads.size(); ++index) {
    LDFS_CO_RETURN_IF_ERROR(codec_.decode_records(request.reads[index], response->reads[index]));
  }
  const StatusOr<Head> head = decode_head(response->reads[0]);
  if (!head.ok()) co_return head.status();
  for (const KeyValue& waiter : response->reads[1]) {
    if (waiter.revision < head->revision) continue;
    co_return make_error(kDamageErrno, "the etcd member has skipped the revisions from {} to {}",
                         head->revision, waiter.revision);
  }
  health_.used_bytes = head->byte_count + kRecordOverheadBytes * head->record_count;

  Snapshot snapshot{*head, std::move(response->reads[1]), {}, {.revision = head->revision}};
  std::ranges::sort(snapshot.waiters, {}, &KeyValue::revision);
  auto records = response->reads.begin() + 2;
  for (const std::string& key : keys) {
    if (!records->empty()) snapshot.records.emplace(key, std::move(records->front()));
    ++records;
  }
  snapshot.result.succeeded =
      std::ranges::all_of(transaction.comparisons, [&](const auto& expected) {
        const auto found = snapshot.records.find(expected.key);
        return expected.revision == (found == snapshot.records.end() ? 0 : found->second.revision);
      });
  for (; snapshot.result.succeeded && records != response->reads.end(); ++records) {
    for (KeyValue& record : *records) record.key.erase(0, kDataPrefix.size());
    snapshot.result.reads.push_back(std::move(*records));
  }
  co_return snapshot;
}

Task<StatusOr<EtcdStore::Snapshot>> EtcdStore::read_after_waiters(const Transaction& transaction) {
  for (const TimePoint deadline = clock_.now() + kWaiterTimeout;;) {
    StatusOr<Snapshot> snapshot = co_await read_snapshot(transaction, /*allows_stale_reads=*/true);
    if (!snapshot.ok() || !snapshot->result.succeeded || snapshot->waiters.empty() ||
        snapshot->waiters.front().key == waiter_key_ || clock_.now() >= deadline) {
      co_return snapshot;
    }
    co_await sleep_for(clock_, kWaiterPollInterval);
  }
}

// Advances the head of `snapshot`.
MemberTransaction EtcdStore::make_commit(const Transaction& transaction, Snapshot& snapshot) const {
  for (const std::string& key : list_written_keys(transaction)) {
    const auto found = snapshot.records.find(key);
    if (found != snapshot.records.end()) codec_.remove_from_head(found->second, snapshot.head);
  }
  MemberTransaction commit =
      codec_.make_commit(snapshot.head, transaction.puts, transaction.removals);
  // The first waiter is this manager, or one that has exceeded kWaiterTimeout.
  for (const KeyValue& waiter : snapshot.waiters) {
    if (&waiter == &snapshot.waiters.front() || waiter.key == waiter_key_) {
      commit.removals.push_back(waiter.key);
    }
  }
  return commit;
}

}  // namespace ldfs::etcd
