// The subset of etcd that the managers use: linearizable transactions. Keys and values are bytes.
#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"
#include "runtime/task.h"

namespace ldfs {

// The limit on the comparisons of a transaction, and on its reads, puts and removals together.
inline constexpr size_t kMaxTransactionOperations = 1024;
// The limit on the total size of a transaction's keys and values.
inline constexpr size_t kMaxTransactionBytes = kMiB;

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the key's last modification.
};

struct Transaction {
  // Holds if `key` was last modified at `revision`; 0 means that the key does not exist.
  struct Comparison {
    std::string key;
    Revision revision = 0;
  };
  // Reads `key` alone if `end_key` is empty, else [key, end_key) in key order.
  struct Read {
    std::string key;
    std::string end_key;
    uint32_t limit = 0;  // 0 means no limit.
  };
  struct Put {
    std::string key;
    std::string value;
  };

  // The operations run, reads first, only if all comparisons hold. A key may appear only once among
  // the puts and removals.
  std::vector<Comparison> comparisons;
  std::vector<Read> reads;
  std::vector<Put> puts;
  std::vector<std::string> removals;
};

struct TransactionResult {
  bool succeeded = false;
  Revision revision = 0;  // Of the store after the transaction, and so of each key that it put.
  std::vector<std::vector<KeyValue>> reads;
};

// What one manager has last seen of the store.
struct StoreHealth {
  uint64_t used_bytes = 0;  // Of the current keys and values, with their overhead.
  uint64_t limit_bytes = UINT64_MAX;
  uint64_t database_bytes = 0;  // Includes old revisions and free space.
  bool refuses_writes = false;
  bool has_quorum = true;
  uint64_t damage_count = 0;  // How often this process has found its own copy damaged.
  std::vector<std::string> removed_managers;
  // When no configured manager was last known to run another copy of the store. It is
  // TimePoint::min() if that was never known, and TimePoint::max() if there is no other manager.
  TimePoint peer_confirmation_time = TimePoint::max();
  uint64_t inode_count = 0;  // The manager adds it from the namespace.

  // The store still takes every transaction then, but callers must create no more files.
  bool is_full() const { return used_bytes >= limit_bytes; }
};

class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Completes within a few seconds. After an error the transaction may have run, or may run later.
  virtual Task<StatusOr<TransactionResult>> execute(Transaction transaction) = 0;
  virtual StoreHealth get_health() const { return {}; }
};

}  // namespace ldfs
