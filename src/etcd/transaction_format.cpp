#include "etcd/transaction_format.h"

#include <absl/strings/escaping.h>

namespace ldfs::etcd {
namespace {

using absl::Base64Escape;

Json encode_read(const Transaction::Read& read) {
  Json range = {{"key", Base64Escape(read.key)}, {"limit", read.limit}};
  if (!read.end_key.empty()) range["range_end"] = Base64Escape(read.end_key);
  return {{"request_range", std::move(range)}};
}

bool decode_bytes(const Json& field, std::string& bytes) {
  return field.is_null() ||
         (field.is_string() && absl::Base64Unescape(field.get_ref<const std::string&>(), &bytes));
}

Status make_malformed_error() { return make_error(EIO, "malformed transaction result from etcd"); }

}  // namespace

Json encode_transaction(const Transaction& transaction) {
  Json comparisons = Json::array();
  for (const auto& [key, revision] : transaction.comparisons) {
    comparisons.push_back({{"key", Base64Escape(key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(revision)}});
  }
  Json operations = Json::array();
  for (const Transaction::Read& read : transaction.reads) operations.push_back(encode_read(read));
  for (const auto& [key, value] : transaction.puts) {
    operations.push_back(
        {{"request_put", {{"key", Base64Escape(key)}, {"value", Base64Escape(value)}}}});
  }
  for (const std::string& key : transaction.removals) {
    operations.push_back({{"request_delete_range", {{"key", Base64Escape(key)}}}});
  }
  // etcd evaluates a transaction without operations on the member's own, possibly stale, copy.
  if (operations.empty()) operations.push_back(encode_read({.key = "linearizable"}));
  return {{"compare", std::move(comparisons)}, {"success", std::move(operations)}};
}

StatusOr<TransactionResult> decode_transaction_result(const Json& response, size_t read_count) {
  TransactionResult result{.succeeded = get_field(response, "succeeded") == Json(true),
                           .revision = get_uint64(get_field(response, "header"), "revision")};
  if (result.revision == 0) return make_malformed_error();
  if (!result.succeeded) return result;
  const Json& responses = get_field(response, "responses");
  if (!responses.is_array() || responses.size() < read_count) return make_malformed_error();
  for (size_t index = 0; index < read_count; ++index) {
    std::vector<KeyValue>& entries = result.reads.emplace_back();
    for (const Json& encoded : get_field(get_field(responses[index], "response_range"), "kvs")) {
      KeyValue& entry = entries.emplace_back();
      entry.revision = get_uint64(encoded, "mod_revision");
      if (!decode_bytes(get_field(encoded, "key"), entry.key) ||
          !decode_bytes(get_field(encoded, "value"), entry.value)) {
        return make_malformed_error();
      }
    }
  }
  return result;
}

}  // namespace ldfs::etcd
