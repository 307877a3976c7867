#pragma once

#include <atomic>
#include <cstdlib>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "namespace/store_view.h"

namespace ldfs {

// The recently read and written keys, also absent ones. It is thread-safe. Each key
// belongs to one bucket, which drops its oldest rows first, and has the number of the last batch
// that changed any of its keys. So a reader can tell that a key has not changed since a batch.
class RowCache {
 public:
  struct Lookup {
    std::optional<VersionedValue> contents;
    uint64_t batch_number = 0;  // No later batch has changed the key.
  };

  static constexpr size_t kMinSize = 4 * kMiB;
  static constexpr size_t kMaxSize = 256 * kMiB;

  // `size` is a power of two.
  explicit RowCache(size_t size = kMinSize);

  size_t get_size() const;
  // Whether it is below kMaxSize, and has dropped a row for each of its buckets.
  bool is_too_small() const;

  Lookup find_row(std::string_view key) const;
  // For the result of a read. Returns false, without an effect, unless find_row() would still give
  // `batch_number`.
  bool insert_row(std::string_view key, const VersionedValue& contents, uint64_t batch_number);
  void apply_batch(std::span<const KeyValue> changes, uint64_t batch_number);

 private:
  class Bucket;

  Bucket& get_bucket(std::string_view key) const;
  void store_row(Bucket& bucket, std::string_view key, std::string_view value, Revision revision);

  size_t bucket_count_;
  std::atomic<size_t> dropped_count_ = 0;  // It stops soon after `bucket_count_`.
  std::unique_ptr<Bucket, decltype(&std::free)> buckets_;
};

}  // namespace ldfs
