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
constexpr uint32_t kTxnFailure = 3;
constexpr uint32_t kCompareResult = 1;
constexpr uint32_t kCompareTarget = 2;
constexpr uint32_t kCompareKey = 3;
constexpr uint32_t kCompareValue = 7;
constexpr uint32_t kOperationRange = 1;
constexpr uint32_t kOperationPut = 2;
constexpr uint32_t kOperationDeleteRange = 3;
constexpr uint32_t kRequestKey = 1;  // Of all three operations.
constexpr uint32_t kRangeEnd = 2;
constexpr uint32_t kRangeLimit = 3;
constexpr uint32_t kRangeRevision = 4;
constexpr uint32_t kRangeSerializable = 7;
constexpr uint32_t kPutValue = 2;
constexpr uint32_t kResponseHeader = 1;
constexpr uint32_t kTxnSucceeded = 2;
constexpr uint32_t kTxnResponses = 3;
constexpr uint32_t kHeaderRevision = 3;
constexpr uint32_t kHeaderRaftTerm = 4;
constexpr uint32_t kRangeKeyValues = 2;
constexpr uint32_t kKeyValueKey = 1;
constexpr uint32_t kKeyValueModRevision = 3;
constexpr uint32_t kKeyValueValue = 5;
constexpr uint32_t kRaftRequestTxn = 6;

constexpr int32_t kTargetValue = 3;
constexpr int32_t kResultNotEqual = 3;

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
  const pbf_reader header(get_bytes(message, kResponseHeader));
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

std::string encode_transaction(const MemberTransaction& transaction) {
  std::string message;
  pbf_writer writer(message);
  if (!transaction.required_key.empty()) {
    // Every comparison of the value fails if the key does not exist.
    pbf_writer comparison(writer, kTxnCompare);
    comparison.add_enum(kCompareResult, kResultNotEqual);
    comparison.add_enum(kCompareTarget, kTargetValue);
    comparison.add_bytes(kCompareKey, transaction.required_key);
    comparison.add_bytes(kCompareValue, "never stored");
  }
  for (const Transaction::Read& read : transaction.reads) {
    pbf_writer(writer, kTxnSuccess).add_message(kOperationRange, encode_range_request(read, 0));
  }
  const auto add_puts = [&](uint32_t branch, const std::vector<Transaction::Put>& puts) {
    for (const auto& [key, value] : puts) {
      pbf_writer operation(writer, branch);
      pbf_writer put(operation, kOperationPut);
      put.add_bytes(kRequestKey, key);
      put.add_bytes(kPutValue, value);
    }
  };
  add_puts(kTxnSuccess, transaction.puts);
  add_puts(kTxnFailure, transaction.failure_puts);
  const auto add_removal = [&](uint32_t branch, const std::string& key) {
    pbf_writer operation(writer, branch);
    pbf_writer(operation, kOperationDeleteRange).add_bytes(kRequestKey, key);
  };
  for (const std::string& key : transaction.removals) add_removal(kTxnSuccess, key);
  // A write in either branch sends a transaction through the log. The key never exists.
  if (transaction.is_read_only() && !transaction.is_local()) add_removal(kTxnFailure, "barrier");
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

std::string encode_range_request(const Transaction::Read& read, Revision revision) {
  std::string message;
  pbf_writer range(message);
  range.add_bytes(kRequestKey, read.key);
  if (!read.end_key.empty()) range.add_bytes(kRangeEnd, read.end_key);
  range.add_uint64(kRangeLimit, read.limit);
  range.add_uint64(kRangeRevision, revision);
  range.add_bool(kRangeSerializable, true);
  return message;
}

StatusOr<TransactionResult> decode_range_response(const std::string& message) {
  try {
    const pbf_reader response(message);
    const pbf_reader header(get_bytes(response, kResponseHeader));
    TransactionResult result{.succeeded = true, .revision = get_integer(header, kHeaderRevision)};
    result.reads.push_back(decode_range(response));
    return result;
  } catch (const protozero::exception&) {
    return make_malformed_error();
  }
}

std::string find_compared_key(std::string_view entry_data) {
  try {
    const pbf_reader request(entry_data.data(), entry_data.size());
    const pbf_reader transaction(get_bytes(request, kRaftRequestTxn));
    return get_bytes(pbf_reader(get_bytes(transaction, kTxnCompare)), kCompareKey).to_string();
  } catch (const protozero::exception&) {
    return "";  // The entry is not an InternalRaftRequest.
  }
}

}  // namespace ldfs::etcd
