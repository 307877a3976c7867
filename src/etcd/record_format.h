// etcd format 2: how a KeyValueStore's entries are stored. See docs/internals/etcd-format.md.
#pragma once

#include <optional>

#include "etcd/transaction_format.h"

namespace ldfs::etcd {

// The errno of every error that reports damage to the local member's data.
inline constexpr int kDamageErrno = EUCLEAN;

inline constexpr uint32_t kFormatVersion = 2;
inline constexpr const char* kHeadKey = "head";
inline constexpr std::string_view kDataPrefix = "data/";
inline constexpr const char* kWaiterPrefix = "waiter/";
inline constexpr const char* kWaiterEnd = "waiter0";

// Describes all records under kDataPrefix. Every commit rewrites it.
struct Head {
  uint32_t format_version = kFormatVersion;
  Revision revision = 0;
  uint64_t record_count = 0;
  uint64_t byte_count = 0;  // Of their keys and values.
  uint64_t digest = 0;      // The sum of the records' hashes.

  bool operator==(const Head&) const = default;
};

std::string make_data_key(std::string_view key);
// Exactly one token exists: that of the head's revision.
std::string make_token_key(Revision revision);
std::optional<Revision> parse_token_key(std::string_view key);
Transaction::Read make_token_read();
Status make_token_error();

// A record is a KeyValue with its key in etcd, and the revision of the head that it was written
// with. Its checksum covers all three fields and the cluster id.
class RecordCodec {
 public:
  explicit RecordCodec(ClusterId cluster_id) : cluster_id_(cluster_id) {}

  Transaction::Put encode_record(const KeyValue& record) const;
  // Verifies `entries`, which etcd returned for `read`, and converts them to records.
  Status decode_records(const Transaction::Read& read, std::vector<KeyValue>& entries) const;

  void add_to_head(const KeyValue& record, Head& head) const;
  void remove_from_head(const KeyValue& record, Head& head) const;

  // Returns an unconditional transaction that stores `head` and its token.
  MemberTransaction make_head_update(const Head& head) const;
  // Advances `head`, and returns the commit. `puts` and `removals` have the keys of the
  // KeyValueStore, and the records that they replace must have been removed from `head`.
  MemberTransaction make_commit(Head& head, const std::vector<Transaction::Put>& puts,
                                const std::vector<std::string>& removals) const;

 private:
  uint32_t compute_checksum(const KeyValue& record) const;
  uint64_t compute_hash(const KeyValue& record) const;

  ClusterId cluster_id_;
};

// `records` is the decoded result of reading kHeadKey.
StatusOr<Head> decode_head(const std::vector<KeyValue>& records);

}  // namespace ldfs::etcd
