#pragma once

#include <map>

#include "etcd/member_client.h"
#include "etcd/record_format.h"
#include "runtime/semaphore.h"

namespace ldfs::etcd {

// A KeyValueStore that trusts no byte of the local member's database.
//
// A write reads the head and the records that it depends on, verifies them, and evaluates its
// comparisons here. Its commit is conditional only on the head being unchanged.
class EtcdStore final : public KeyValueStore {
 public:
  struct Hooks {
    // Fails unless the member's database is known to have no missing or obsolete record.
    std::function<Status()> check_database;
    std::function<void(const Status&)> on_damage;
  };

  // Updates `used_bytes` of `health`.
  EtcdStore(Clock& clock, MemberClient& client, const LauncherOptions& options, StoreHealth& health,
            Hooks hooks);

  Task<StatusOr<TransactionResult>> execute(Transaction transaction) override;
  StoreHealth get_health() const override { return health_; }

 private:
  // The verified inputs of a transaction.
  struct Snapshot {
    Head head;
    std::vector<KeyValue> waiters;            // The longest waiting manager is first.
    std::map<std::string, KeyValue> records;  // Of the compared and written keys that exist.
    TransactionResult result;
  };

  Task<StatusOr<TransactionResult>> execute_read(const Transaction& transaction);
  Task<StatusOr<TransactionResult>> execute_write(const Transaction& transaction);
  Task<StatusOr<Snapshot>> read_snapshot(const Transaction& transaction, bool allows_stale_reads);
  Task<StatusOr<Snapshot>> read_after_waiters(const Transaction& transaction);
  MemberTransaction make_commit(const Transaction& transaction, Snapshot& snapshot) const;

  Clock& clock_;
  MemberClient& client_;
  RecordCodec codec_;
  std::string waiter_key_;
  StoreHealth& health_;
  Hooks hooks_;
  Semaphore write_mutex_;
};

}  // namespace ldfs::etcd
