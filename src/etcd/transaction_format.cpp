#include "etcd/transaction_format.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "etcd/protobuf_fields.h"

namespace ldfs::etcd {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;

// Field numbers, named after their message and field.
constexpr uint32_t kTxnCompare = 1;
constexpr uint32_t kTxnSuccess = 2;
constexpr uint32_t kCompareTarget = 2;
constexpr uint32_t kCompareKey = 3;
constexpr uint32_t kCompareModRevision = 6;
constexpr uint32_t kOperationRange = 1;
constexpr uint32_t kOperationPut = 2;
constexpr uint32_t kOperationDeleteRange = 3;
constexpr uint32_t kRequestKey = 1;  // Of all three operations.
constexpr uint32_t kRangeEnd = 2;
constexpr uint32_t kRangeLimit = 3;
constexpr uint32_t kPutValue = 2;
constexpr uint32_t kTxnHeader = 1;
constexpr uint32_t kTxnSucceeded = 2;
constexpr uint32_t kTxnResponses = 3;
constexpr uint32_t kHeaderRevision = 3;
constexpr uint32_t kHeaderRaftTerm = 4;
constexpr uint32_t kRangeKeyValues = 2;
constexpr uint32_t kKeyValueKey = 1;
constexpr uint32_t kKeyValueModRevision = 3;
constexpr uint32_t kKeyValueValue = 5;

constexpr int32_t kTargetModRevision = 2;

void encode_read(pbf_writer& transaction, const Transaction::Read& read) {
  pbf_writer operation(transaction, kTxnSuccess);
  pbf_writer range(operation, kOperationRange);
  range.add_bytes(kRequestKey, read.key);
  if (!read.end_key.empty()) range.add_bytes(kRangeEnd, read.end_key);
  range.add_uint64(kRangeLimit, read.limit);
}

std::vector<KeyValue> decode_range(pbf_reader range) {
  std::vector<KeyValue> entries;
  while (range.next(kRangeKeyValues, protozero::pbf_wire_type::length_delimited)) {
    const pbf_reader entry = range.get_message();
    entries.push_back({get_bytes(entry, kKeyValueKey).to_string(),
                       get_bytes(entry, kKeyValueValue).to_string(),
                       get_integer(entry, kKeyValueModRevision)});
  }
  return entries;
}

TransactionResponse decode_response(pbf_reader message, size_t read_count) {
  const pbf_reader header(get_bytes(message, kTxnHeader));
  TransactionResult result{.succeeded = get_integer(message, kTxnSucceeded) != 0,
                           .revision = get_integer(header, kHeaderRevision)};
  while (result.reads.size() < read_count &&
         message.next(kTxnResponses, protozero::pbf_wire_type::length_delimited)) {
    result.reads.push_back(
        decode_range(pbf_reader(get_bytes(message.get_message(), kOperationRange))));
  }
  return {std::move(result), get_integer(header, kHeaderRaftTerm)};
}

Status make_malformed_error() { return make_error(EIO, "malformed transaction result from etcd"); }

}  // namespace

std::string encode_transaction(const Transaction& transaction) {
  std::string message;
  pbf_writer writer(message);
  for (const auto& [key, revision] : transaction.comparisons) {
    pbf_writer comparison(writer, kTxnCompare);  // The default relation is equality.
    comparison.add_enum(kCompareTarget, kTargetModRevision);
    comparison.add_bytes(kCompareKey, key);
    comparison.add_uint64(kCompareModRevision, revision);
  }
  for (const Transaction::Read& read : transaction.reads) encode_read(writer, read);
  for (const auto& [key, value] : transaction.puts) {
    pbf_writer operation(writer, kTxnSuccess);
    pbf_writer put(operation, kOperationPut);
    put.add_bytes(kRequestKey, key);
    put.add_bytes(kPutValue, value);
  }
  for (const std::string& key : transaction.removals) {
    pbf_writer operation(writer, kTxnSuccess);
    pbf_writer(operation, kOperationDeleteRange).add_bytes(kRequestKey, key);
  }
  // etcd evaluates a transaction without operations on the member's own, possibly stale, copy.
  if (transaction.reads.empty() && transaction.puts.empty() && transaction.removals.empty()) {
    encode_read(writer, {.key = "linearizable"});
  }
  return message;
}

StatusOr<TransactionResponse> decode_transaction_response(const std::string& message,
                                                          size_t read_count) {
  try {
    TransactionResponse response = decode_response(pbf_reader(message), read_count);
    const TransactionResult& result = response.result;
    if (result.revision == 0 || (result.succeeded && result.reads.size() != read_count)) {
      return make_malformed_error();
    }
    return response;
  } catch (const protozero::exception&) {
    return make_malformed_error();
  }
}

}  // namespace ldfs::etcd
