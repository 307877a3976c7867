#include "storage/index/page_cache.h"

#include "common/probe.h"

namespace ldfs::storage {
namespace {

// A page stays loaded at least this long after a use, so the caller of load_index() can retry.
constexpr Duration kMinResidency = 10ms;
constexpr Duration kMaxMemoryWait = 200ms;

}  // namespace

void PageCache::touch_page(const PagePointer& page) {
  if (page->cached_bytes == 0) {
    page->cache_position = pages_.insert(pages_.end(), page);
  } else {
    pages_.splice(pages_.end(), pages_, page->cache_position);
  }
  cached_bytes_ -= page->cached_bytes;
  page->cached_bytes = page->contents->get_memory_bytes();
  cached_bytes_ += page->cached_bytes;
  page->last_use_time = clock_.now();
  schedule_eviction();
}

void PageCache::remove_page(IndexPage& page) {
  if (page.cached_bytes == 0) return;
  pages_.erase(page.cache_position);
  cached_bytes_ -= std::exchange(page.cached_bytes, 0);
  page.contents.reset();
}

Task<> PageCache::wait_for_memory() {
  // A full cache is slightly over its budget between any two evictions.
  if (cached_bytes_ > budget_bytes_ + (budget_bytes_ / 8)) {
    co_await within_budget_.wait_for(kMaxMemoryWait);
  }
}

Task<Semaphore::Permit> PageCache::acquire_load_permit(size_t page_count) {
  Semaphore::Permit permit =
      co_await load_slots_.acquire(std::min(page_count, kMaxConcurrentLoads));
  if (is_overloaded()) co_await wait_for_memory();
  co_return permit;
}

void PageCache::schedule_eviction() {
  if (cached_bytes_ > budget_bytes_ && !eviction_timer_.is_pending()) {
    eviction_timer_.start(kMinResidency, [this] { evict_pages(); });
  }
}

void PageCache::evict_pages() {
  const TimePoint max_use_time = clock_.now() - kMinResidency;
  bool has_dirty_candidate = false;
  for (auto next = pages_.begin(); next != pages_.end() && cached_bytes_ > budget_bytes_;) {
    const bool is_pinned = next->use_count() > 1;
    const PagePointer page = (next++)->lock();
    if (page->last_use_time > max_use_time) break;
    if (page->is_dirty() || !page->additions.empty()) {
      has_dirty_candidate = true;
    } else if (!is_pinned && page->min_flushed_bytes <= blobs_.get_flushed_bytes()) {
      hit_probe<"storage.page_evicted">();
      remove_page(*page);
    }
  }
  if (cached_bytes_ <= budget_bytes_) {
    within_budget_.notify_all();
  } else if (has_dirty_candidate) {
    needs_clean_pages_ = true;
    schedule_.request_snapshot();
  }
  schedule_eviction();
}

}  // namespace ldfs::storage
