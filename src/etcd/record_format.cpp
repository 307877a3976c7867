#include "etcd/record_format.h"

#include <absl/strings/numbers.h>

#include "common/checksum.h"
#include "common/codec.h"
#include "common/hash.h"

namespace ldfs::etcd {
namespace {

constexpr std::string_view kTokenPrefix = "token/";
constexpr size_t kMaxLoggedKeySize = 300;

// Follows the value.
struct Trailer {
  Revision revision = 0;
  uint32_t checksum = 0;
};
constexpr size_t kTrailerSize = sizeof(Revision) + sizeof(uint32_t);

Status make_record_error(const std::string& key, const char* problem) {
  return make_error(kDamageErrno, "etcd key {:?} {}", key.substr(0, kMaxLoggedKeySize), problem);
}

}  // namespace

std::string make_data_key(std::string_view key) { return std::string(kDataPrefix).append(key); }

std::string make_token_key(Revision revision) {
  return fmt::format("{}{:016x}", kTokenPrefix, revision);
}

std::optional<Revision> parse_token_key(std::string_view key) {
  Revision revision = 0;
  if (!key.starts_with(kTokenPrefix) ||
      !absl::SimpleHexAtoi(std::string(key.substr(kTokenPrefix.size())), &revision)) {
    return std::nullopt;
  }
  return revision;
}

Transaction::Read make_token_read() { return {std::string(kTokenPrefix), "token0"}; }

Status make_token_error() { return make_record_error(kHeadKey, "does not match the token"); }

Transaction::Put RecordCodec::encode_record(const KeyValue& record) const {
  return {record.key, record.value + encode(Trailer{record.revision, compute_checksum(record)})};
}

Status RecordCodec::decode_records(const Transaction::Read& read,
                                   std::vector<KeyValue>& entries) const {
  const std::string* previous_key = nullptr;
  for (KeyValue& entry : entries) {
    if (entry.value.size() < kTrailerSize) return make_record_error(entry.key, "has no checksum");
    const size_t value_size = entry.value.size() - kTrailerSize;
    Trailer trailer;
    std::memcpy(static_cast<void*>(&trailer), &entry.value[value_size], kTrailerSize);
    entry.value.resize(value_size);
    entry.revision = trailer.revision;
    if (compute_checksum(entry) != trailer.checksum) {
      return make_record_error(entry.key, "has a wrong checksum");
    }
    const bool is_in_range = read.end_key.empty()
                                 ? entry.key == read.key
                                 : entry.key >= read.key && entry.key < read.end_key;
    if (!is_in_range || (previous_key != nullptr && entry.key <= *previous_key)) {
      return make_record_error(entry.key, "was returned instead of another key");
    }
    previous_key = &entry.key;
  }
  return OkStatus();
}

void RecordCodec::add_to_head(const KeyValue& record, Head& head) const {
  ++head.record_count;
  head.byte_count += record.key.size() + record.value.size();
  head.digest += compute_hash(record);
}

void RecordCodec::remove_from_head(const KeyValue& record, Head& head) const {
  --head.record_count;
  head.byte_count -= record.key.size() + record.value.size();
  head.digest -= compute_hash(record);
}

MemberTransaction RecordCodec::make_head_update(const Head& head) const {
  return {.puts = {encode_record({kHeadKey, encode(head), head.revision}),
                   encode_record({make_token_key(head.revision), "", head.revision})}};
}

MemberTransaction RecordCodec::make_commit(Head& head, const std::vector<Transaction::Put>& puts,
                                           const std::vector<std::string>& removals) const {
  const std::string token_key = make_token_key(head.revision++);
  MemberTransaction commit{.required_key = token_key, .removals = {token_key}};
  for (const auto& [key, value] : puts) {
    const KeyValue record{make_data_key(key), value, head.revision};
    add_to_head(record, head);
    commit.puts.push_back(encode_record(record));
  }
  for (const std::string& key : removals) commit.removals.push_back(make_data_key(key));
  std::ranges::move(make_head_update(head).puts, std::back_inserter(commit.puts));
  return commit;
}

uint32_t RecordCodec::compute_checksum(const KeyValue& record) const {
  const std::array<uint64_t, 3> fields{cluster_id_, record.revision, record.key.size()};
  return compute_crc32c(record.value, compute_crc32c(record.key, compute_crc32c(encode(fields))));
}

uint64_t RecordCodec::compute_hash(const KeyValue& record) const {
  return mix_bits(mix_bits(record.revision) + compute_checksum(record));
}

StatusOr<Head> decode_head(const std::vector<KeyValue>& records) {
  if (records.empty()) return make_record_error(kHeadKey, "is missing");
  StatusOr<Head> head = decode<Head>(records.front().value);
  if (!head.ok() || head->format_version != kFormatVersion) {
    return make_error(EPROTO, "etcd has a format other than version {}, which this program reads",
                      kFormatVersion);
  }
  return head;
}

}  // namespace ldfs::etcd
