// Transactions as the protobuf messages TxnRequest and TxnResponse of etcd's rpc.proto.
#pragma once

#include <string>

#include "runtime/key_value_store.h"

namespace ldfs::etcd {

inline constexpr const char* kTransactionMethod = "etcdserverpb.KV/Txn";

struct TransactionResponse {
  TransactionResult result;
  uint64_t raft_term = 0;
};

std::string encode_transaction(const Transaction& transaction);
// `read_count` is the number of reads in the transaction.
StatusOr<TransactionResponse> decode_transaction_response(const std::string& message,
                                                          size_t read_count);

}  // namespace ldfs::etcd
