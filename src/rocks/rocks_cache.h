#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <shared_mutex>

#include "namespace/cache/namespace_cache.h"
#include "rocks/row_cache.h"
#include "runtime/worker_pool.h"

namespace ldfs {

class RocksDatabase;

// The namespace cache of a real manager, in RocksDB. Reads wait for the disk only if they miss the
// page cache. Writes and syncs run on another thread.
// After a failed write or sync, all writes fail until the database has been reopened, as after a
// crash.
class RocksCache : public NamespaceCache {
 public:
  // Creates `directory`, or replaces it with an empty one if its contents are damaged.
  static StatusOr<std::unique_ptr<RocksCache>> open(EventLoop& loop,
                                                    std::filesystem::path directory);
  ~RocksCache() override;

  StatusOr<VersionedValue> read_key(std::string_view key) const override;
  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override;
  std::optional<NamespacePosition> get_position() const override { return position_; }
  Status apply_changes(std::span<const KeyValue> changes,
                       std::optional<NamespacePosition> position) override;
  Task<Status> sync() override;
  Status clear_contents() override;
  bool try_read_concurrently(absl::FunctionRef<void(const NamespaceReader&)> read) const override;
  std::unique_ptr<NamespaceReader> open_view() override;
  Task<StatusOr<std::string>> read_in_background(
      absl::AnyInvocable<StatusOr<std::string>()> read) override;
  uint64_t estimate_size() const override;

 private:
  class Reader;
  class View;

  RocksCache(EventLoop& loop, std::filesystem::path directory)
      : directory_(std::move(directory)),
        maintenance_timer_(loop.get_runtime().clock),
        sync_thread_(loop, 1),
        view_thread_(loop, 1) {}

  Status open_database();
  // Reopens the database after a failure, and grows the row cache.
  void run_maintenance();

  std::filesystem::path directory_;
  mutable std::shared_mutex reader_mutex_;   // Guards the replacement of the next two members.
  std::shared_ptr<RocksDatabase> database_;  // Never null after open(), but it may be closed.
  std::unique_ptr<RowCache> rows_;           // A read of RocksDB costs several microseconds.
  std::atomic<uint64_t> started_batch_count_ = 0;
  std::atomic<uint64_t> applied_batch_count_ = 0;
  std::optional<NamespacePosition> position_;
  Timer maintenance_timer_;
  WorkerPool sync_thread_;
  WorkerPool view_thread_;
};

}  // namespace ldfs
