#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/db.h>
#include <rocksdb/write_batch.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>
#include <span>
#include <string_view>
#include <vector>

#include "namespace/store_view.h"

namespace ldfs {

// It is above all other keys of the cache.
inline constexpr std::string_view kPositionKey = "\xff\xff";

// One opening of a RocksDB database, whose values are a revision followed by the bytes. It is
// thread-safe, and its calls fail once it is closed.
//
// Inserting a key costs several microseconds, so batches wait in a queue for the thread that needs
// them in the database, which normally is the one that syncs.
class RocksDatabase {
 public:
  Status open(const std::filesystem::path& directory);
  void close();
  bool has_failed() const { return failure_errno_ != 0; }

  // Batches have consecutive numbers from 1. One thread adds them. Unless it fails, it calls
  // `on_accept` before any read can show the batch.
  Status add_batch(std::span<const KeyValue> changes, const KeyValue& last_change,
                   absl::FunctionRef<void()> on_accept);
  Status write_batches();
  Status sync_batches();

  // No batch after `batch_number` changes `key`.
  StatusOr<VersionedValue> read_key(std::string_view key, uint64_t batch_number);
  // These two do not show the batches in the queue.
  StatusOr<VersionedValue> read_key(const rocksdb::ReadOptions& options, std::string_view key);
  StatusOr<std::vector<KeyValue>> read_range(rocksdb::ReadOptions options, const KeyRange& range);

  const rocksdb::Snapshot* create_snapshot();
  void release_snapshot(const rocksdb::Snapshot* snapshot);
  uint64_t get_property(const std::string& name);

 private:
  std::optional<VersionedValue> find_queued_value(std::string_view key);
  Status verify_batch_count();
  Status record_result(Status status);
  Status check_is_open() const { return handle_ ? OkStatus() : check_is_writable(); }
  Status check_is_writable() const;

  std::atomic<int> failure_errno_ = 0;
  std::shared_mutex handle_mutex_;  // Only open() and close() lock it exclusively.
  std::unique_ptr<rocksdb::DB> handle_;
  uint64_t total_batch_count_ = 0;  // Of all openings. Only the thread that adds batches uses it.
  std::mutex write_mutex_;
  std::atomic<uint64_t> written_batch_count_ = 0;
  std::atomic<size_t> queued_bytes_ = 0;
  std::mutex mutex_;  // Guards the members below.
  std::deque<rocksdb::WriteBatch> batches_;
  std::set<const rocksdb::Snapshot*> snapshots_;
};

}  // namespace ldfs
