#include "storage/segments/chunk_cache.h"

namespace ldfs::storage {
namespace {

constexpr size_t kMaxSlotCount = 8192;
// A chunk that was read is not prefetched again until this many budgets of others have followed it.
constexpr uint64_t kKnownBytesPerBudgetByte = 4;

}  // namespace

bool ChunkCache::should_read_ahead(const Chunk& chunk) {
  const auto found = slots_.find(chunk);
  if (found == slots_.end()) return true;
  Prefetch* prefetch = found->second.prefetch.get();
  return prefetch != nullptr && prefetch->kind == PrefetchKind::kNextRun &&
         !std::exchange(prefetch->is_continued, true);
}

void ChunkCache::prefetch_chunks(std::span<const IndexEntry> entries, PrefetchKind kind) {
  std::vector<Chunk> chunks;
  uint64_t size = 0;
  for (const IndexEntry& entry : entries) {
    if (entry.is_damaged || entry.is_encoded() || slots_.contains(entry.chunk)) continue;
    if (entry.range.size() < entry.chunk.size && std::ranges::count(chunks, entry.chunk) > 0)
      continue;
    chunks.push_back(entry.chunk);
    size += entry.chunk.size;
  }
  uint64_t& credit_bytes = credit_bytes_.at(static_cast<size_t>(kind));
  if (chunks.empty() || size > credit_bytes) return;
  credit_bytes -= size;
  const auto prefetch = std::make_shared<Prefetch>(kind);
  for (const Chunk& chunk : chunks) {
    get_slot(chunk) = {.unused_bytes = chunk.size, .prefetch = prefetch, .is_prefetching = true};
  }
  tasks_.spawn(run_prefetch(std::move(chunks)));
}

Task<StatusOr<std::vector<ChunkBytes>>> ChunkCache::read_chunks(std::span<const ChunkUse> uses) {
  std::vector<ChunkBytes> results(uses.size());
  std::vector<std::pair<size_t, ChunkFuture>> awaited;
  std::vector<size_t> missed_indexes;
  std::vector<Chunk> missed_chunks;
  std::vector<bool> skips_verification;
  for (size_t index = 0; index < uses.size(); ++index) {
    const ChunkUse& use = uses[index];
    Slot& slot = get_slot(use.chunk);
    if (use.is_damaged || (!slot.is_prefetching && slot.bytes.empty())) {
      missed_indexes.push_back(index);
      missed_chunks.push_back(use.chunk);
      skips_verification.push_back(use.skips_verification);
      // Misses pay for an occasional new attempt.
      add_credit(PrefetchKind::kSameRun, use.used_bytes / 64);
    } else {
      if (slot.is_prefetching) awaited.emplace_back(index, slot.waiters.emplace_back(clock_));
      results[index] = slot.bytes;
      consume_bytes(slot, use.used_bytes);
    }
    add_credit(PrefetchKind::kNextRun, use.used_bytes / 128);
  }
  if (!missed_chunks.empty()) {
    auto missed =
        co_await reader_.read_chunks(std::move(missed_chunks), std::move(skips_verification));
    LDFS_CO_RETURN_IF_ERROR(missed.status());
    auto next = missed->begin();
    for (const size_t index : missed_indexes) {
      const ChunkBytes& bytes = results[index] = std::move(*next++);
      Slot& slot = get_slot(uses[index].chunk);
      slot.unused_bytes = bytes ? subtract_saturating(bytes->size(), uses[index].used_bytes) : 0;
      slot.prefetch.reset();
      set_bytes(slot, bytes && slot.unused_bytes > 0 ? Buffer::copy_from(bytes->view()) : Buffer());
    }
  }
  for (const auto& [index, future] : awaited) {
    StatusOr<ChunkBytes> bytes = co_await future;
    LDFS_CO_RETURN_IF_ERROR(bytes.status());
    results[index] = *std::move(bytes);
  }
  evict_slots();
  co_return results;
}

Task<> ChunkCache::run_prefetch(std::vector<Chunk> chunks) {
  const auto results = co_await reader_.read_chunks(chunks);
  for (size_t index = 0; index < chunks.size(); ++index) {
    Slot& slot = get_slot(chunks[index]);
    slot.is_prefetching = false;
    const ChunkBytes bytes = results.ok() ? (*results)[index] : std::nullopt;
    if (bytes && slot.unused_bytes > 0) set_bytes(slot, *bytes);
    slice_bytes_ += slices_.emplace_back(chunks[index]).size;
    for (const ChunkFuture& waiter : std::exchange(slot.waiters, {})) {
      waiter.set_value(results.ok() ? StatusOr<ChunkBytes>(bytes) : results.status());
    }
  }
  evict_slots();
  copy_old_slices();
}

ChunkCache::Slot& ChunkCache::get_slot(const Chunk& chunk) {
  const auto [position, is_inserted] = slots_.try_emplace(chunk);
  if (is_inserted) known_bytes_ += insertion_order_.emplace_back(chunk).size;
  return position->second;
}

void ChunkCache::add_credit(PrefetchKind kind, uint64_t size) {
  uint64_t& credit_bytes = credit_bytes_.at(static_cast<size_t>(kind));
  credit_bytes = std::min(credit_bytes + size,
                          kind == PrefetchKind::kSameRun ? budget_bytes_ : budget_bytes_ / 2);
}

void ChunkCache::consume_bytes(Slot& slot, uint64_t size) {
  // Prefetching continues while 94% of it is used.
  if (slot.prefetch) add_credit(slot.prefetch->kind, size * 17 / 16);
  slot.unused_bytes = subtract_saturating(slot.unused_bytes, size);
  if (slot.unused_bytes == 0) set_bytes(slot, {});
}

void ChunkCache::set_bytes(Slot& slot, Buffer bytes) {
  cached_bytes_ = cached_bytes_ - slot.bytes.size() + bytes.size();
  slot.bytes = std::move(bytes);
}

// A slice keeps the whole buffer of a merged read allocated. Most are used before they get old.
void ChunkCache::copy_old_slices() {
  for (; slice_bytes_ > budget_bytes_ || slices_.size() > kMaxSlotCount; slices_.pop_front()) {
    slice_bytes_ -= slices_.front().size;
    const auto found = slots_.find(slices_.front());
    if (found == slots_.end() || found->second.bytes.empty()) continue;
    set_bytes(found->second, Buffer::copy_from(found->second.bytes.view()));
  }
}

void ChunkCache::evict_slots() {
  for (; cached_bytes_ > budget_bytes_ || known_bytes_ > kKnownBytesPerBudgetByte * budget_bytes_ ||
         slots_.size() > kMaxSlotCount;
       insertion_order_.pop_front()) {
    const auto oldest = slots_.find(insertion_order_.front());
    if (oldest->second.is_prefetching) {
      // Its disk read may hang, so the next call starts behind it.
      insertion_order_.pop_front();
      insertion_order_.push_back(oldest->first);
      return;
    }
    cached_bytes_ -= oldest->second.bytes.size();
    known_bytes_ -= oldest->first.size;
    slots_.erase(oldest);
  }
}

}  // namespace ldfs::storage
