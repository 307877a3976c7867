#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "storage/chunk.h"

namespace ldfs::storage {

// Verified copies of the chunks that reads have used only in part, for the reads of the other
// parts. Eviction is first in, first out. Segment ids are never reused, so no entry becomes stale.
class ChunkCache {
 public:
  explicit ChunkCache(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Returns an empty buffer if `chunk` is not cached.
  Buffer find_bytes(const Chunk& chunk) const {
    const auto found = chunks_.find({chunk.segment, chunk.offset});
    return found != chunks_.end() && found->second.size() == chunk.size ? found->second : Buffer();
  }

  void insert_bytes(const Chunk& chunk, const Buffer& bytes) {
    const auto [position, is_inserted] = chunks_.try_emplace({chunk.segment, chunk.offset});
    if (!is_inserted) return;
    // `bytes` may be a slice of a much larger read.
    position->second = Buffer::copy_from(bytes.view());
    insertion_order_.push_back(position->first);
    cached_bytes_ += bytes.size() + kEntryOverheadBytes;
    for (; cached_bytes_ > budget_bytes_; insertion_order_.pop_front()) {
      cached_bytes_ -=
          chunks_.extract(insertion_order_.front()).mapped().size() + kEntryOverheadBytes;
    }
  }

 private:
  static constexpr uint64_t kEntryOverheadBytes = 128;

  uint64_t budget_bytes_;
  uint64_t cached_bytes_ = 0;
  absl::btree_map<SegmentPosition, Buffer> chunks_;
  std::deque<SegmentPosition> insertion_order_;
};

}  // namespace ldfs::storage
