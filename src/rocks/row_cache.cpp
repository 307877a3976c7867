#include "rocks/row_cache.h"

#include <absl/hash/hash.h>

#include <array>
#include <atomic>
#include <cstring>
#include <mutex>
#include <thread>

namespace ldfs {
namespace {

constexpr size_t kBucketSize = 512;
// apply_batch() starts to load the bucket of a change this many changes earlier.
constexpr size_t kPrefetchDistance = 8;

// On a busy machine, a thread that yields loses a time slice.
constexpr size_t kMaxSpinCount = 4096;

// The key and the value follow it.
struct [[gnu::packed]] RowHeader {
  Revision revision;
  uint16_t key_size;
  uint16_t value_size;

  size_t get_row_size() const { return sizeof(RowHeader) + key_size + value_size; }
};

}  // namespace

// Zero bytes are an empty bucket.
class RowCache::Bucket {
 public:
  // The holder only copies a few hundred bytes.
  void lock() {
    const std::atomic_ref is_locked(is_locked_);
    for (size_t count = 0; is_locked.load(std::memory_order_relaxed) ||
                           is_locked.exchange(true, std::memory_order_acquire);
         ++count) {
      if (count >= kMaxSpinCount) std::this_thread::yield();
    }
  }
  void unlock() { std::atomic_ref(is_locked_).store(false, std::memory_order_release); }

  uint64_t get_batch_number() const { return batch_number_; }
  void set_batch_number(uint64_t batch_number) { batch_number_ = batch_number; }

  std::optional<VersionedValue> find_row(std::string_view key) const {
    const size_t offset = find_offset(key);
    if (offset == size_) return std::nullopt;
    const RowHeader header = read_header(offset);
    return VersionedValue{
        std::string(rows_.data() + offset + sizeof(header) + key.size(), header.value_size),
        header.revision};
  }

  // Returns whether it has dropped another row.
  bool store_row(std::string_view key, std::string_view value, Revision revision) {
    if (const size_t offset = find_offset(key); offset != size_) {
      erase_bytes(offset, read_header(offset).get_row_size());
    }
    const size_t row_size = sizeof(RowHeader) + key.size() + value.size();
    if (row_size > rows_.size()) return false;
    size_t dropped_size = 0;
    while (size_ - dropped_size + row_size > rows_.size()) {
      dropped_size += read_header(dropped_size).get_row_size();
    }
    if (dropped_size != 0) erase_bytes(0, dropped_size);
    const RowHeader header{revision, static_cast<uint16_t>(key.size()),
                           static_cast<uint16_t>(value.size())};
    char* const row = rows_.data() + size_;
    std::memcpy(row, &header, sizeof(header));
    std::ranges::copy(value, std::ranges::copy(key, row + sizeof(header)).out);
    size_ += row_size;
    return dropped_size != 0;
  }

 private:
  RowHeader read_header(size_t offset) const {
    RowHeader header{};
    std::memcpy(&header, rows_.data() + offset, sizeof(header));
    return header;
  }

  // Returns `size_` if the bucket lacks `key`.
  size_t find_offset(std::string_view key) const {
    size_t offset = 0;
    while (offset < size_) {
      const RowHeader header = read_header(offset);
      if (key == std::string_view(rows_.data() + offset + sizeof(header), header.key_size)) break;
      offset += header.get_row_size();
    }
    return offset;
  }

  void erase_bytes(size_t offset, size_t count) {
    size_ -= count;
    std::memmove(rows_.data() + offset, rows_.data() + offset + count, size_ - offset);
  }

  uint64_t batch_number_;
  uint32_t size_;
  bool is_locked_;
  std::array<char, kBucketSize - 13> rows_;  // The oldest is first.
};

RowCache::RowCache(size_t size)
    : bucket_count_(size / kBucketSize),
      buckets_(static_cast<Bucket*>(std::calloc(bucket_count_, sizeof(Bucket))), &std::free) {
  static_assert(sizeof(Bucket) == kBucketSize && std::is_trivial_v<Bucket>);
  LDFS_CHECK(buckets_, "cannot allocate {} buckets", bucket_count_);
}

size_t RowCache::get_size() const { return bucket_count_ * kBucketSize; }

bool RowCache::is_too_small() const {
  return get_size() < kMaxSize && dropped_count_ >= bucket_count_;
}

void RowCache::store_row(Bucket& bucket, std::string_view key, std::string_view value,
                         Revision revision) {
  if (bucket.store_row(key, value, revision) && dropped_count_ < bucket_count_) ++dropped_count_;
}

RowCache::Bucket& RowCache::get_bucket(std::string_view key) const {
  return buckets_.get()[absl::HashOf(key) & (bucket_count_ - 1)];
}

RowCache::Lookup RowCache::find_row(std::string_view key) const {
  Bucket& bucket = get_bucket(key);
  const std::lock_guard lock(bucket);
  return {bucket.find_row(key), bucket.get_batch_number()};
}

bool RowCache::insert_row(std::string_view key, const VersionedValue& contents,
                          uint64_t batch_number) {
  Bucket& bucket = get_bucket(key);
  const std::lock_guard lock(bucket);
  if (bucket.get_batch_number() != batch_number) return false;
  store_row(bucket, key, contents.value, contents.revision);
  return true;
}

void RowCache::apply_batch(std::span<const KeyValue> changes, uint64_t batch_number) {
  for (size_t index = 0; index < changes.size(); ++index) {
    if (index + kPrefetchDistance < changes.size()) {
      __builtin_prefetch(&get_bucket(changes[index + kPrefetchDistance].key), /*rw=*/1);
    }
    const KeyValue& change = changes[index];
    Bucket& bucket = get_bucket(change.key);
    const std::lock_guard lock(bucket);
    bucket.set_batch_number(batch_number);
    store_row(bucket, change.key, change.revision == 0 ? std::string_view() : change.value,
              change.revision);
  }
}

}  // namespace ldfs
