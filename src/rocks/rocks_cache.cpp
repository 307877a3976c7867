#include "rocks/rocks_cache.h"

#include <cstdio>
#include <mutex>

#include "common/codec.h"
#include "common/local_file.h"
#include "common/log.h"
#include "rocks/rocks_database.h"

namespace ldfs {
namespace {

namespace fs = std::filesystem;

constexpr Duration kMaintenanceInterval = 1s;
constexpr size_t kRowCacheGrowthFactor = 8;

Status remove_directory(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return OkStatus();
  return make_error(error.value(), "remove {:?}: {}", path.string(), error.message());
}

}  // namespace

class RocksCache::View : public NamespaceReader {
 public:
  explicit View(std::shared_ptr<RocksDatabase> database)
      : database_(std::move(database)), errno_(get_errno(database_->write_batches())) {
    options_.snapshot = database_->create_snapshot();
    options_.fill_cache = false;
  }
  View(const View&) = delete;
  View& operator=(const View&) = delete;
  ~View() override { database_->release_snapshot(options_.snapshot); }

  StatusOr<VersionedValue> read_key(std::string_view key) const override {
    LDFS_RETURN_IF_ERROR(check_complete());
    return database_->read_key(options_, key);
  }
  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override {
    LDFS_RETURN_IF_ERROR(check_complete());
    return database_->read_range(options_, range);
  }

 private:
  Status check_complete() const {
    return errno_ == 0 ? OkStatus() : make_error(errno_, "the namespace cache lacks changes");
  }

  std::shared_ptr<RocksDatabase> database_;
  int errno_;
  rocksdb::ReadOptions options_;
};

// The contents after the last batch that was complete at its construction. A read fails with EAGAIN
// if a later batch may have changed its result, which cannot happen on the cache's own loop.
class RocksCache::Reader : public NamespaceReader {
 public:
  explicit Reader(const RocksCache& cache)
      : cache_(cache), batch_number_(cache.applied_batch_count_) {}

  bool has_failed() const { return has_failed_; }

  StatusOr<VersionedValue> read_key(std::string_view key) const override {
    RowCache::Lookup row = cache_.rows_->find_row(key);
    if (row.batch_number > batch_number_) return record_conflict();
    if (row.contents) return *std::move(row.contents);
    StatusOr<VersionedValue> contents = cache_.database_->read_key(key, row.batch_number);
    if (contents.ok() && !cache_.rows_->insert_row(key, *contents, row.batch_number)) {
      return record_conflict();
    }
    has_failed_ |= !contents.ok();
    return contents;
  }

  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override {
    const Status status = cache_.database_->write_batches();
    auto entries = status.ok() ? cache_.database_->read_range({}, range) : status;
    if (cache_.started_batch_count_ != batch_number_) return record_conflict();
    has_failed_ |= !entries.ok();
    return entries;
  }

 private:
  Status record_conflict() const {
    has_failed_ = true;
    return make_status(EAGAIN, "the namespace cache has changed during a read");
  }

  const RocksCache& cache_;
  uint64_t batch_number_;
  mutable bool has_failed_ = false;
};

StatusOr<std::unique_ptr<RocksCache>> RocksCache::open(EventLoop& loop, fs::path directory) {
  std::unique_ptr<RocksCache> cache(new RocksCache(loop, std::move(directory)));
  Status status = cache->open_database();
  if (get_errno(status) == EIO) {
    log_error("{:?} is damaged, and is rebuilt: {}", cache->directory_.string(),
              get_message(status));
    status = cache->clear_contents();
  }
  LDFS_RETURN_IF_ERROR(status);
  cache->run_maintenance();
  return cache;
}

RocksCache::~RocksCache() { database_->close(); }

Status RocksCache::open_database() {
  const std::lock_guard lock(reader_mutex_);
  database_ = std::make_shared<RocksDatabase>();
  rows_ = std::make_unique<RowCache>();
  started_batch_count_ = applied_batch_count_ = 0;
  LDFS_RETURN_IF_ERROR(database_->open(directory_));
  position_.reset();
  const StatusOr<VersionedValue> stored = database_->read_key({}, kPositionKey);
  if (!stored.ok() || stored->revision == 0) return stored.status();
  const StatusOr<NamespacePosition> position = decode<NamespacePosition>(stored->value);
  if (!position.ok()) return make_error(EIO, "its position has an unknown format");
  position_ = *position;
  return OkStatus();
}

void RocksCache::run_maintenance() {
  maintenance_timer_.start(kMaintenanceInterval, [this] { run_maintenance(); });
  if (database_->has_failed()) {
    database_->close();
    open_database().IgnoreError();  // Each later call returns the error.
  } else if (rows_->is_too_small() && database_->write_batches().ok()) {
    const std::lock_guard lock(reader_mutex_);
    rows_ = std::make_unique<RowCache>(kRowCacheGrowthFactor * rows_->get_size());
  }
}

StatusOr<VersionedValue> RocksCache::read_key(std::string_view key) const {
  return Reader(*this).read_key(key);
}

StatusOr<std::vector<KeyValue>> RocksCache::read_range(const KeyRange& range) const {
  return Reader(*this).read_range(range);
}

bool RocksCache::try_read_concurrently(absl::FunctionRef<void(const NamespaceReader&)> read) const {
  const std::shared_lock lock(reader_mutex_, std::try_to_lock);
  if (!lock) return false;
  const Reader reader(*this);
  read(reader);
  return !reader.has_failed();
}

// Readers must see each mark of the batch before they can get any of its changes from the database.
Status RocksCache::apply_changes(std::span<const KeyValue> changes,
                                 std::optional<NamespacePosition> position) {
  const KeyValue position_change{std::string(kPositionKey), position ? encode(*position) : "",
                                 position ? kInitialNamespaceRevision : 0};
  LDFS_RETURN_IF_ERROR(database_->add_batch(
      changes, position_change, [&] { rows_->apply_batch(changes, ++started_batch_count_); }));
  ++applied_batch_count_;
  position_ = position;
  return OkStatus();
}

Task<Status> RocksCache::sync() {
  return sync_thread_.run([database = database_] { return database->sync_batches(); });
}

// The rename keeps a crash from leaving some of the files, which could pass for an intact database.
Status RocksCache::clear_contents() {
  database_->close();
  position_.reset();
  {
    const std::lock_guard lock(reader_mutex_);
    rows_ = std::make_unique<RowCache>();
  }
  const fs::path old_directory = directory_.string() + ".old";
  LDFS_RETURN_IF_ERROR(remove_directory(old_directory));
  if (std::rename(directory_.c_str(), old_directory.c_str()) != 0 && errno != ENOENT) {
    return make_system_error("rename " + directory_.string());
  }
  LDFS_RETURN_IF_ERROR(sync_path(directory_.parent_path()));
  LDFS_RETURN_IF_ERROR(remove_directory(old_directory));
  return open_database();
}

std::unique_ptr<NamespaceReader> RocksCache::open_view() {
  return std::make_unique<View>(database_);
}

Task<StatusOr<std::string>> RocksCache::read_in_background(
    absl::AnyInvocable<StatusOr<std::string>()> read) {
  return view_thread_.run(std::move(read));
}

uint64_t RocksCache::estimate_size() const {
  constexpr uint64_t kCompressionRatio = 3;
  return (kCompressionRatio * database_->get_property("rocksdb.live-sst-files-size")) +
         database_->get_property("rocksdb.cur-size-all-mem-tables");
}

}  // namespace ldfs
