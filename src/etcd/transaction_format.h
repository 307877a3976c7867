// The JSON form of transactions in the gateway's "kv/txn" method.
#pragma once

#include "etcd/gateway.h"
#include "runtime/key_value_store.h"

namespace ldfs::etcd {

Json encode_transaction(const Transaction& transaction);
// `read_count` is the number of reads in the transaction.
StatusOr<TransactionResult> decode_transaction_result(const Json& response, size_t read_count);

}  // namespace ldfs::etcd
