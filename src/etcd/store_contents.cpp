#include "etcd/store_contents.h"

#include "common/log.h"
#include "runtime/range_cursor.h"

namespace ldfs::etcd {
namespace {

constexpr uint32_t kPageSize = 4096;
// Format 1 has the keys and values of the KeyValueStore with no prefix and no trailer.
constexpr std::array kVersion1Prefixes{"namespace/", "placement/"};

}  // namespace

Task<StatusOr<Revision>> StoreContents::verify_records() {
  const StatusOr<TransactionResult> latest = co_await client_.read_range({kHeadKey}, 0);
  if (!latest.ok()) co_return latest.status();
  const StatusOr<Head> expected = co_await read_head(latest->revision);
  if (!expected.ok()) co_return expected.status();
  const auto tokens = co_await read_records(make_token_read(), latest->revision);
  if (!tokens.ok()) co_return tokens.status();
  if (tokens->size() != 1 || tokens->front().revision != expected->revision) {
    co_return make_token_error();
  }
  LDFS_CO_RETURN_IF_ERROR(
      (co_await read_records({kWaiterPrefix, kWaiterEnd}, latest->revision)).status());

  Head actual{.revision = expected->revision};
  std::vector<std::string> samples;
  for (RangeCursor cursor(kDataPrefix, kPageSize); !cursor.is_finished();) {
    const auto records = co_await read_records(cursor.get_read(), latest->revision);
    if (!records.ok()) co_return records.status();
    for (const KeyValue& record : *records) {
      codec_.add_to_head(record, actual);
      if (actual.record_count % kPageSize == 0) samples.push_back(record.key);
    }
    cursor.advance(*records);
  }
  client_.set_key_samples(KeySamples(std::move(samples)));
  if (actual == *expected) co_return actual.revision;
  co_return make_error(
      kDamageErrno, "etcd has {} records with digest {:016x}, expected {} with digest {:016x}",
      actual.record_count, actual.digest, expected->record_count, expected->digest);
}

Task<Status> StoreContents::migrate_format() {
  LDFS_CO_RETURN_IF_ERROR(co_await create_head_if_unused());
  for (const char* prefix : kVersion1Prefixes) {
    for (RangeCursor cursor(prefix, kPageSize); !cursor.is_finished();) {
      StatusOr<TransactionResult> page = co_await client_.read_range(cursor.get_read(), 0);
      if (!page.ok()) co_return page.status();
      std::vector<KeyValue>& entries = page->reads[0];
      cursor.advance(entries);
      if (entries.empty()) continue;
      std::vector<Transaction::Put> puts;
      puts.reserve(entries.size());
      for (KeyValue& entry : entries) {
        puts.push_back({std::move(entry.key), std::move(entry.value)});
      }
      LDFS_CO_RETURN_IF_ERROR(co_await add_records(std::move(puts), true));
      log_info("migrated {} keys to etcd format {}", entries.size(), kFormatVersion);
    }
  }
  co_return OkStatus();
}

Task<Status> StoreContents::import_records(std::vector<Transaction::Put> puts, Revision revision) {
  LDFS_CO_RETURN_IF_ERROR(
      (co_await client_.execute(codec_.make_head_update({.revision = revision}))).status());
  co_return co_await add_records(std::move(puts), false);
}

Task<StatusOr<std::vector<KeyValue>>> StoreContents::read_records(Transaction::Read read,
                                                                  Revision etcd_revision) {
  StatusOr<TransactionResult> result = co_await client_.read_range(read, etcd_revision);
  if (!result.ok()) co_return result.status();
  LDFS_CO_RETURN_IF_ERROR(codec_.decode_records(read, result->reads[0]));
  co_return std::move(result->reads[0]);
}

Task<StatusOr<Head>> StoreContents::read_head(Revision etcd_revision) {
  const auto records = co_await read_records({kHeadKey}, etcd_revision);
  if (!records.ok()) co_return records.status();
  co_return decode_head(*records);
}

// A store that has lost its head still has a token.
Task<Status> StoreContents::create_head_if_unused() {
  const StatusOr<TransactionResult> stored =
      co_await client_.execute({.reads = {{kHeadKey}, make_token_read()}});
  if (!stored.ok() || !stored->reads[0].empty() || !stored->reads[1].empty()) {
    co_return stored.status();
  }
  // Format 1 used etcd's revisions.
  const Head head{.revision = stored->revision};
  co_return (co_await client_.execute(codec_.make_head_update(head))).status();
}

Task<Status> StoreContents::add_records(std::vector<Transaction::Put> puts,
                                        bool removes_version_1_keys) {
  StatusOr<Head> head = co_await read_head(0);
  if (!head.ok()) co_return head.status();
  for (auto put = puts.begin(); put != puts.end();) {
    std::vector<Transaction::Put> batch;
    for (size_t byte_count = 0; put != puts.end() && batch.size() < kMaxTransactionOperations &&
                                byte_count < kMaxTransactionBytes / 4;
         ++put) {
      byte_count += put->key.size() + put->value.size();
      batch.push_back(std::move(*put));
    }
    MemberTransaction commit = codec_.make_commit(*head, batch, {});
    if (removes_version_1_keys) {
      for (const Transaction::Put& moved : batch) commit.removals.push_back(moved.key);
    }
    const StatusOr<TransactionResult> result = co_await client_.execute(std::move(commit));
    if (!result.ok()) co_return result.status();
    if (!result->succeeded) co_return make_token_error();
  }
  co_return OkStatus();
}

}  // namespace ldfs::etcd
