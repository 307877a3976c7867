#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/key_value_store.h"

namespace ldfs {

// The revision of a key whose write is not committed yet.
inline constexpr Revision kUncommittedRevision = std::numeric_limits<Revision>::max();

struct VersionedValue {
  std::string value;
  Revision revision = 0;  // 0 if the key does not exist.
};

// The first `limit` keys of [begin, end).
struct KeyRange {
  std::string begin;
  std::string end;
  uint32_t limit = 0;

  auto operator<=>(const KeyRange&) const = default;
};

struct KeyRangeContents {
  std::vector<KeyValue> entries;
  Revision revision = 0;  // `entries` reflects all transactions up to this revision.
};

// What earlier transactions saw. It may be outdated, so it only serves to predict which keys an
// operation needs and what the store will confirm. A round is one transaction.
struct KeyCache {
  struct Entry {
    VersionedValue contents;
    uint64_t round = 0;  // The last round that read or wrote the key.
  };

  absl::flat_hash_map<std::string, Entry> keys;
  std::map<KeyRange, KeyRangeContents> ranges;  // Those of the last round only.
};

// An empty value removes the key.
using WriteSet = std::map<std::string, std::optional<std::string>>;

// What one run of an operation read and wrote.
struct AccessSet {
  std::set<std::string> keys;
  std::set<std::string> stored_keys;  // Those of `keys` that came from the cache.
  std::set<KeyRange> ranges;
  WriteSet writes;
  uint64_t oldest_round = std::numeric_limits<uint64_t>::max();  // Over the cached keys read.
  bool has_uncommitted_read = false;
  bool is_incomplete = false;  // The run needed data that is not cached; its result is void.
};

// The store as one run of an operation sees it: the cache, under the writes of the operations
// before it in the batch, under its own writes. A read that misses the cache returns an error,
// which the operation propagates; it runs again once the data is loaded.
class StoreView {
 public:
  StoreView(const KeyCache& cache, const WriteSet& batch_writes)
      : cache_(cache), batch_writes_(batch_writes) {}

  StatusOr<VersionedValue> read_key(const std::string& key);
  // The commit does not validate a range. Returns contents at `min_revision` or later.
  StatusOr<KeyRangeContents> read_range(const KeyRange& range, Revision min_revision = 0);

  void put_key(const std::string& key, std::string value);
  void remove_key(const std::string& key);
  void discard_writes() { accesses_.writes.clear(); }

  const AccessSet& get_accesses() const { return accesses_; }

 private:
  Status record_cache_miss();

  const KeyCache& cache_;
  const WriteSet& batch_writes_;
  AccessSet accesses_;
};

}  // namespace ldfs
