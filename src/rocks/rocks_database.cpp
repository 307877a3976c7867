#include "rocks/rocks_database.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/table.h>

#include <array>
#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "common/local_file.h"
#include "common/log.h"
#include "runtime/descriptor_budget.h"

namespace ldfs {
namespace {

constexpr size_t kBlockCacheSize = 512 * kMiB;
constexpr size_t kWriteBufferSize = 32 * kMiB;
// Past it, the thread that adds batches writes them too.
constexpr size_t kMaxQueuedBytes = 16 * kMiB;

// Above kPositionKey. Each batch stores its number in the first, and adds 1 to the second. Both
// values are a revision without further bytes.
constexpr std::string_view kLastBatchKey = "\xff\xff\x01";
constexpr std::string_view kBatchCountKey = "\xff\xff\x02";

std::string encode_count(uint64_t count) {
  return {reinterpret_cast<const char*>(&count), sizeof(count)};
}

// Returns 0 for bytes that are no count.
uint64_t decode_count(const rocksdb::Slice& bytes) {
  uint64_t count = 0;
  if (bytes.size() == sizeof(count)) std::memcpy(&count, bytes.data(), sizeof(count));
  return count;
}

class CountAdder : public rocksdb::AssociativeMergeOperator {
 public:
  const char* Name() const override { return "ldfs.CountAdder"; }
  bool Merge(const rocksdb::Slice& /*key*/, const rocksdb::Slice* existing_value,
             const rocksdb::Slice& value, std::string* new_value,
             rocksdb::Logger* /*logger*/) const override {
    *new_value =
        encode_count((existing_value ? decode_count(*existing_value) : 0) + decode_count(value));
    return true;
  }
};

// RocksDB's own log file aborts the process when its disk is full.
class RocksLogger : public rocksdb::Logger {
 public:
  RocksLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    log_warning("RocksDB: {}", message.data());
  }
};

rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(kBlockCacheSize);
  // Otherwise the indexes and filters of all files would stay in memory.
  table.cache_index_and_filter_blocks = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kFlushedAndSimilar;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.data_block_index_type = rocksdb::BlockBasedTableOptions::kDataBlockBinaryAndHash;
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.create_if_missing = true;
  options.merge_operator = std::make_shared<CountAdder>();
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.write_buffer_size = kWriteBufferSize;
  // Each create looks for a name that does not exist.
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  // A delayed write would stop the event loop, and with it the heartbeats.
  options.max_write_buffer_number = 16;
  options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = 1024;
  options.soft_pending_compaction_bytes_limit = options.hard_pending_compaction_bytes_limit = 0;
  options.max_background_jobs = 4;
  options.bytes_per_sync = kMiB;    // A flush then does not delay the syncs of the log.
  options.manual_wal_flush = true;  // The thread that syncs also writes the log.
  options.max_bgerror_resume_count = 0;
  options.allow_fallocate = false;
  options.max_open_files = get_descriptor_budget().cached_file_count;
  options.info_log = std::make_shared<RocksLogger>();
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  return options;
}

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return OkStatus();
  return make_error(status.IsNoSpace() ? ENOSPC : EIO, "the namespace cache failed: {}",
                    status.ToString());
}

StatusOr<VersionedValue> decode_value(const rocksdb::Slice& bytes) {
  VersionedValue contents;
  if (bytes.size() < sizeof(Revision)) {
    return make_error(EIO, "the namespace cache has a value of {} bytes", bytes.size());
  }
  std::memcpy(&contents.revision, bytes.data(), sizeof(Revision));
  contents.value = bytes.ToStringView().substr(sizeof(Revision));
  return contents;
}

StatusOr<VersionedValue> read_value(rocksdb::DB& database, const rocksdb::ReadOptions& options,
                                    std::string_view key) {
  rocksdb::PinnableSlice bytes;
  const rocksdb::Status status = database.Get(options, database.DefaultColumnFamily(), key, &bytes);
  if (status.IsNotFound()) return VersionedValue{};
  LDFS_RETURN_IF_ERROR(convert_status(status));
  return decode_value(bytes);
}

Status add_change(rocksdb::WriteBatch& batch, const KeyValue& change) {
  const rocksdb::Slice key(change.key);
  if (change.revision == 0) return convert_status(batch.Delete(key));
  const std::array<rocksdb::Slice, 2> value{
      {{reinterpret_cast<const char*>(&change.revision), sizeof(Revision)}, change.value}};
  return convert_status(batch.Put({&key, 1}, {value.data(), static_cast<int>(value.size())}));
}

// Finds the last change of one key.
struct KeyFinder : rocksdb::WriteBatch::Handler {
  void Put(const rocksdb::Slice& changed_key, const rocksdb::Slice& value) override {
    if (changed_key == key) contents = decode_value(value).value();
  }
  void Delete(const rocksdb::Slice& changed_key) override {
    if (changed_key == key) contents.emplace();
  }

  rocksdb::Slice key;
  std::optional<VersionedValue> contents;
};

}  // namespace

Status RocksDatabase::open(const std::filesystem::path& directory) {
  const std::lock_guard lock(handle_mutex_);
  Status status = create_private_directory(directory);
  rocksdb::DB* handle = nullptr;
  if (status.ok()) status = convert_status(rocksdb::DB::Open(make_options(), directory, &handle));
  handle_.reset(handle);
  if (status.ok()) status = verify_batch_count();
  if (!status.ok()) handle_.reset();
  return record_result(std::move(status));
}

// RocksDB takes a damaged end of its manifest for an interrupted write. It then omits the newest
// table files, but still replays the later batches of its log.
Status RocksDatabase::verify_batch_count() {
  const StatusOr<VersionedValue> last_batch = read_value(*handle_, {}, kLastBatchKey);
  const StatusOr<VersionedValue> batch_count = read_value(*handle_, {}, kBatchCountKey);
  LDFS_RETURN_IF_ERROR(last_batch.status());
  LDFS_RETURN_IF_ERROR(batch_count.status());
  total_batch_count_ = last_batch->revision;
  if (batch_count->revision == total_batch_count_) return OkStatus();
  return make_error(EIO, "the namespace cache has {} of its {} batches", batch_count->revision,
                    total_batch_count_);
}

void RocksDatabase::close() {
  write_batches().IgnoreError();  // They are not synced, so they may be lost.
  const std::scoped_lock lock(handle_mutex_, mutex_);
  for (const rocksdb::Snapshot* snapshot : std::exchange(snapshots_, {})) {
    handle_->ReleaseSnapshot(snapshot);
  }
  handle_.reset();
}

Status RocksDatabase::add_batch(std::span<const KeyValue> changes, const KeyValue& last_change,
                                absl::FunctionRef<void()> on_accept) {
  LDFS_RETURN_IF_ERROR(check_is_writable());
  constexpr size_t kChangeOverhead = 16;
  size_t size = kKiB;
  for (const KeyValue& change : changes) {
    size += change.key.size() + change.value.size() + kChangeOverhead;
  }
  rocksdb::WriteBatch batch(size);
  for (const KeyValue& change : changes) LDFS_RETURN_IF_ERROR(add_change(batch, change));
  LDFS_RETURN_IF_ERROR(add_change(batch, last_change));
  LDFS_RETURN_IF_ERROR(
      convert_status(batch.Put(kLastBatchKey, encode_count(total_batch_count_ + 1))));
  LDFS_RETURN_IF_ERROR(convert_status(batch.Merge(kBatchCountKey, encode_count(1))));
  if (queued_bytes_ >= kMaxQueuedBytes) LDFS_RETURN_IF_ERROR(write_batches());
  ++total_batch_count_;
  on_accept();
  const std::lock_guard lock(mutex_);
  queued_bytes_ += batch.GetDataSize();
  batches_.push_back(std::move(batch));
  return OkStatus();
}

Status RocksDatabase::write_batches() {
  std::unique_lock lock(mutex_);
  const uint64_t batch_count = written_batch_count_ + batches_.size();
  lock.unlock();
  const std::shared_lock handle_lock(handle_mutex_);
  while (written_batch_count_ < batch_count) {
    const std::lock_guard write_lock(write_mutex_);
    if (written_batch_count_ >= batch_count) break;
    LDFS_RETURN_IF_ERROR(check_is_writable());
    lock.lock();
    rocksdb::WriteBatch& batch = batches_.front();
    lock.unlock();
    // It changes only the batch's header, which Iterate() does not depend on.
    LDFS_RETURN_IF_ERROR(record_result(convert_status(handle_->Write({}, &batch))));
    const std::lock_guard queue_lock(mutex_);
    queued_bytes_ -= batch.GetDataSize();
    batches_.pop_front();
    ++written_batch_count_;
  }
  return OkStatus();
}

Status RocksDatabase::sync_batches() {
  LDFS_RETURN_IF_ERROR(write_batches());
  const std::shared_lock lock(handle_mutex_);
  LDFS_RETURN_IF_ERROR(check_is_writable());
  return record_result(convert_status(handle_->FlushWAL(/*sync=*/true)));
}

std::optional<VersionedValue> RocksDatabase::find_queued_value(std::string_view key) {
  KeyFinder finder;
  finder.key = key;
  const std::lock_guard lock(mutex_);
  for (const rocksdb::WriteBatch& batch : batches_) LDFS_CHECK(batch.Iterate(&finder).ok());
  return std::move(finder.contents);
}

StatusOr<VersionedValue> RocksDatabase::read_key(std::string_view key, uint64_t batch_number) {
  if (batch_number > written_batch_count_) {
    if (std::optional<VersionedValue> contents = find_queued_value(key))
      return *std::move(contents);
  }
  return read_key({}, key);
}

StatusOr<VersionedValue> RocksDatabase::read_key(const rocksdb::ReadOptions& options,
                                                 std::string_view key) {
  const std::shared_lock lock(handle_mutex_);
  LDFS_RETURN_IF_ERROR(check_is_open());
  return read_value(*handle_, options, key);
}

StatusOr<std::vector<KeyValue>> RocksDatabase::read_range(rocksdb::ReadOptions options,
                                                          const KeyRange& range) {
  const std::shared_lock lock(handle_mutex_);
  LDFS_RETURN_IF_ERROR(check_is_open());
  const rocksdb::Slice end(range.end.empty() ? kPositionKey : std::string_view(range.end));
  options.iterate_upper_bound = &end;
  const std::unique_ptr<rocksdb::Iterator> iterator(handle_->NewIterator(options));
  std::vector<KeyValue> entries;
  for (iterator->Seek(range.begin); iterator->Valid(); iterator->Next()) {
    StatusOr<VersionedValue> contents = decode_value(iterator->value());
    LDFS_RETURN_IF_ERROR(contents.status());
    entries.push_back({iterator->key().ToString(), std::move(contents->value), contents->revision});
    if (entries.size() == range.limit) break;
  }
  LDFS_RETURN_IF_ERROR(convert_status(iterator->status()));
  return entries;
}

const rocksdb::Snapshot* RocksDatabase::create_snapshot() {
  const std::shared_lock handle_lock(handle_mutex_);
  const std::lock_guard lock(mutex_);
  return handle_ ? *snapshots_.insert(handle_->GetSnapshot()).first : nullptr;
}

void RocksDatabase::release_snapshot(const rocksdb::Snapshot* snapshot) {
  const std::shared_lock handle_lock(handle_mutex_);
  const std::lock_guard lock(mutex_);
  if (snapshots_.erase(snapshot) != 0) handle_->ReleaseSnapshot(snapshot);
}

uint64_t RocksDatabase::get_property(const std::string& name) {
  const std::shared_lock lock(handle_mutex_);
  uint64_t value = 0;
  if (handle_) handle_->GetIntProperty(name, &value);
  return value;
}

Status RocksDatabase::record_result(Status status) {
  if (!status.ok()) failure_errno_ = get_errno(status);
  return status;
}

// Debian's RocksDB has assertions, and aborts if it uses its log after an error.
Status RocksDatabase::check_is_writable() const {
  if (has_failed()) return make_error(failure_errno_, "a write to the namespace cache has failed");
  return handle_ ? OkStatus() : make_error(ESTALE, "the namespace cache has been cleared");
}

}  // namespace ldfs

#if __has_feature(thread_sanitizer)
// ThreadSanitizer sees RocksDB's calls of memcpy() and memcmp(), but not the atomics between them.
extern "C" [[gnu::visibility("default")]] const char* __tsan_default_suppressions() {
  return "race:^rocksdb::\nrace:thunk to rocksdb::\n";
}
#endif
