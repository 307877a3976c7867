#include "storage/segments/chunk_cache.h"

namespace ldfs::storage {
namespace {

constexpr size_t kMaxSlotCount = 8192;

}  // namespace

void ChunkCache::prefetch_chunks(std::span<const IndexEntry> entries) {
  std::vector<Chunk> chunks;
  uint64_t size = 0;
  for (const IndexEntry& entry : entries) {
    if (entry.is_damaged || is_known(entry.chunk)) continue;
    chunks.push_back(entry.chunk);
    size += entry.chunk.size;
  }
  if (chunks.empty() || size > credit_bytes_) return;
  credit_bytes_ -= size;
  for (const Chunk& chunk : chunks) get_slot(chunk).is_prefetching = true;
  tasks_.spawn(run_prefetch(std::move(chunks)));
}

Task<StatusOr<std::vector<ChunkBytes>>> ChunkCache::read_chunks(std::vector<IndexEntry> entries) {
  std::vector<Chunk> missed_chunks(entries.size());
  std::vector<std::pair<size_t, ChunkFuture>> hits;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (std::optional<ChunkFuture> hit = find_chunk(entries[index])) {
      hits.emplace_back(index, *std::move(hit));
    } else {
      missed_chunks[index] = entries[index].chunk;
    }
  }
  auto results = co_await reader_.read_chunks(std::move(missed_chunks));
  LDFS_CO_RETURN_IF_ERROR(results.status());
  for (const auto& [index, future] : hits) {
    StatusOr<ChunkBytes> bytes = co_await future;
    LDFS_CO_RETURN_IF_ERROR(bytes.status());
    (*results)[index] = *std::move(bytes);
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    const ChunkBytes& bytes = (*results)[index];
    Slot& slot = get_slot(entries[index].chunk);
    if (!bytes || entries[index].range.size() == bytes->size()) {
      set_bytes(slot, {});
    } else if (slot.bytes.empty()) {
      set_bytes(slot, bytes->view());
    }
  }
  evict_slots();
  co_return results;
}

std::optional<ChunkCache::ChunkFuture> ChunkCache::find_chunk(const IndexEntry& entry) {
  Slot& slot = get_slot(entry.chunk);
  const bool is_hit = !entry.is_damaged && slot.size == entry.chunk.size &&
                      (slot.is_prefetching || !slot.bytes.empty());
  // Prefetching continues while 80% of it is used. Misses pay for an occasional new attempt.
  const uint64_t earned_bytes = is_hit ? entry.range.size() * 5 / 4 : entry.range.size() / 16;
  credit_bytes_ = std::min(credit_bytes_ + earned_bytes, budget_bytes_);
  if (!is_hit) return std::nullopt;
  ChunkFuture future(clock_);
  if (slot.is_prefetching) {
    slot.waiters.push_back(future);
  } else {
    future.set_value(ChunkBytes(slot.bytes));
  }
  return future;
}

Task<> ChunkCache::run_prefetch(std::vector<Chunk> chunks) {
  const auto results = co_await reader_.read_chunks(chunks);
  for (size_t index = 0; index < chunks.size(); ++index) {
    Slot& slot = get_slot(chunks[index]);
    slot.is_prefetching = false;
    const ChunkBytes bytes = results.ok() ? (*results)[index] : std::nullopt;
    if (bytes && slot.waiters.empty()) set_bytes(slot, bytes->view());
    for (const ChunkFuture& waiter : std::exchange(slot.waiters, {})) {
      waiter.set_value(results.ok() ? StatusOr<ChunkBytes>(bytes) : results.status());
    }
  }
  evict_slots();
}

ChunkCache::Slot& ChunkCache::get_slot(const Chunk& chunk) {
  const auto [position, is_inserted] =
      slots_.try_emplace({chunk.segment, chunk.offset}, Slot{chunk.size});
  if (is_inserted) insertion_order_.push_back(position->first);
  return position->second;
}

void ChunkCache::set_bytes(Slot& slot, std::string_view bytes) {
  cached_bytes_ = cached_bytes_ - slot.bytes.size() + bytes.size();
  // A slice would keep the whole buffer of a merged read allocated.
  slot.bytes = bytes.empty() ? Buffer() : Buffer::copy_from(bytes);
}

void ChunkCache::evict_slots() {
  for (; cached_bytes_ > budget_bytes_ || slots_.size() > kMaxSlotCount;
       insertion_order_.pop_front()) {
    const auto oldest = slots_.find(insertion_order_.front());
    if (oldest->second.is_prefetching) return;
    cached_bytes_ -= oldest->second.bytes.size();
    slots_.erase(oldest);
  }
}

}  // namespace ldfs::storage
