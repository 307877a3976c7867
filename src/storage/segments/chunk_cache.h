#pragma once

#include <deque>

#include "storage/index/page_contents.h"
#include "storage/segments/chunk_reader.h"

namespace ldfs::storage {

// Holds verified chunks that were prefetched, or that a read used only in part. Eviction is first
// in, first out. Segment ids are never reused, so no entry becomes stale.
//
// Prefetching spends a credit that hits earn back, so it fades out under random reads.
class ChunkCache {
 public:
  ChunkCache(Clock& clock, ChunkReader& reader, uint64_t budget_bytes)
      : clock_(clock), reader_(reader), budget_bytes_(budget_bytes), credit_bytes_(budget_bytes) {}

  // Whether `chunk` is cached, being prefetched, or was read recently.
  bool is_known(const Chunk& chunk) const { return slots_.contains({chunk.segment, chunk.offset}); }
  // Starts to read the chunks of `entries` that are not known, if the credit covers them all.
  void prefetch_chunks(std::span<const IndexEntry> entries);
  // As ChunkReader::read_chunks() for the chunks of `entries`.
  Task<StatusOr<std::vector<ChunkBytes>>> read_chunks(std::vector<IndexEntry> entries);

 private:
  using ChunkFuture = Future<StatusOr<ChunkBytes>>;
  struct Slot {
    uint32_t size = 0;
    Buffer bytes;  // Empty once a read has used the whole chunk.
    std::vector<ChunkFuture> waiters;
    bool is_prefetching = false;
  };

  std::optional<ChunkFuture> find_chunk(const IndexEntry& entry);
  Task<> run_prefetch(std::vector<Chunk> chunks);
  Slot& get_slot(const Chunk& chunk);
  void set_bytes(Slot& slot, std::string_view bytes);
  void evict_slots();

  Clock& clock_;
  ChunkReader& reader_;
  uint64_t budget_bytes_;
  uint64_t credit_bytes_;
  uint64_t cached_bytes_ = 0;
  absl::btree_map<SegmentPosition, Slot> slots_;
  std::deque<SegmentPosition> insertion_order_;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
