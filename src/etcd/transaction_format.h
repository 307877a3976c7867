// Transactions and range reads as the protobuf messages of etcd's rpc.proto.
#pragma once

#include <string>

#include "runtime/key_value_store.h"

namespace ldfs::etcd {

inline constexpr const char* kTransactionMethod = "etcdserverpb.KV/Txn";
inline constexpr const char* kRangeMethod = "etcdserverpb.KV/Range";

// A transaction on etcd's own keys, values and revisions.
struct MemberTransaction {
  // Unless it is empty, the operations run only if this key exists. A member decides that from its
  // index in memory, so one with a damaged database decides as its peers do.
  std::string required_key;
  std::vector<Transaction::Read> reads;
  std::vector<Transaction::Put> puts;
  std::vector<std::string> removals;
  std::vector<Transaction::Put> failure_puts;  // They run if `required_key` does not exist.
  // Lets a read-only transaction bypass the raft log. etcd's linearizable reads are never used,
  // because they can be stale after a process pause.
  bool allows_stale_reads = false;

  bool is_read_only() const { return puts.empty() && removals.empty(); }
  bool is_local() const { return allows_stale_reads && is_read_only(); }
};

struct TransactionResponse {
  TransactionResult result;
  uint64_t raft_term = 0;
};

std::string encode_transaction(const MemberTransaction& transaction);
// `read_count` is the number of reads in the transaction.
StatusOr<TransactionResponse> decode_transaction_response(const std::string& message,
                                                          size_t read_count);

std::string encode_range_request(const Transaction::Read& read, Revision revision);
StatusOr<TransactionResult> decode_range_response(const std::string& message);

// Returns the key of the first comparison in the data of a raft log entry, or an empty string.
std::string find_compared_key(std::string_view entry_data);

}  // namespace ldfs::etcd
