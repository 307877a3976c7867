#pragma once

#include <absl/container/flat_hash_set.h>

#include "storage/index/page_contents.h"

namespace ldfs::storage {

// Estimates the memory and the event loop time that a read of some entries takes, in units of the
// cost of one byte of payload. A chunk counts once, however many of the entries share it.
class ReadCost {
 public:
  // Returns the new total.
  uint64_t add_entry(const IndexEntry& entry) {
    total_ += kEntryCost;
    if (entry.is_encoded()) return total_;
    const Chunk& chunk = entry.chunk;
    // Any other entry without a chunk is damaged, and its repair transfers its length.
    if (chunk.size == 0) return total_ += entry.range.size();
    if (std::exchange(last_chunk_, chunk) != chunk &&
        (entry.range.size() == chunk.size || shared_chunks_.insert(chunk).second)) {
      total_ += kChunkCost + chunk.size;
    }
    return total_;
  }
  void add_tombstone() { total_ += kEntryCost; }
  uint64_t get_total() const { return total_; }

 private:
  static constexpr uint64_t kEntryCost = 384;
  static constexpr uint64_t kChunkCost = 1664;

  uint64_t total_ = 0;
  Chunk last_chunk_;
  absl::flat_hash_set<Chunk> shared_chunks_;
};

}  // namespace ldfs::storage
