#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>

#include "storage/index/page_contents.h"
#include "storage/segments/chunk_reader.h"

namespace ldfs::storage {

// What one read needs of a chunk.
struct ChunkUse {
  Chunk chunk;
  uint64_t used_bytes = 0;
  bool is_damaged = false;          // It is then read from the disk again.
  bool skips_verification = false;  // Only for a use of the whole chunk, which is not cached.
};

enum class PrefetchKind : uint8_t {
  kSameRun,  // Contiguous with a read.
  kNextRun,  // What follows that run in the index.
};

// Holds verified chunks that were prefetched, or that reads have used only in part. Eviction is
// first in, first out. Segment ids are never reused, so no entry becomes stale.
//
// Each kind of prefetch spends a credit that its hits earn back, so it fades out where it is
// wasted.
class ChunkCache {
 public:
  ChunkCache(Clock& clock, ChunkReader& reader, uint64_t budget_bytes)
      : clock_(clock),
        reader_(reader),
        budget_bytes_(budget_bytes),
        credit_bytes_{budget_bytes, budget_bytes / 2} {}

  // True for a chunk that was neither prefetched nor read recently, and once for each kNextRun.
  bool should_read_ahead(const Chunk& chunk);
  // Starts to read the chunks of `entries` that are not known, if the credit covers them all.
  void prefetch_chunks(std::span<const IndexEntry> entries, PrefetchKind kind);
  // As ChunkReader::read_chunks() for the chunks of `uses`.
  Task<StatusOr<std::vector<ChunkBytes>>> read_chunks(std::span<const ChunkUse> uses);

 private:
  using ChunkFuture = Future<StatusOr<ChunkBytes>>;
  struct Prefetch {
    PrefetchKind kind{};
    bool is_continued = false;
  };
  struct Slot {
    // `bytes` is dropped when this reaches 0.
    uint64_t unused_bytes = 0;
    Buffer bytes;
    std::vector<ChunkFuture> waiters;
    std::shared_ptr<Prefetch> prefetch;  // Null if a read brought the chunk.
    bool is_prefetching = false;
  };

  Task<> run_prefetch(std::vector<Chunk> chunks);
  Slot& get_slot(const Chunk& chunk);
  void add_credit(PrefetchKind kind, uint64_t size);
  void consume_bytes(Slot& slot, uint64_t size);
  void set_bytes(Slot& slot, Buffer bytes);
  void copy_old_slices();
  void evict_slots();

  Clock& clock_;
  ChunkReader& reader_;
  uint64_t budget_bytes_;
  std::array<uint64_t, 2> credit_bytes_;  // By PrefetchKind.
  uint64_t cached_bytes_ = 0;
  uint64_t known_bytes_ = 0;  // The sizes of the chunks of `slots_`.
  absl::node_hash_map<Chunk, Slot> slots_;
  std::deque<Chunk> insertion_order_;
  // The newest prefetched chunks, and their total size. These are cached without a copy.
  std::deque<Chunk> slices_;
  uint64_t slice_bytes_ = 0;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
