#include "common/buffer_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <mutex>
#include <utility>
#include <vector>

#include "common/buffer.h"
#include "common/types.h"

namespace ldfs {
namespace {

constexpr size_t kMaxUnpooledSize = 8 * kKiB;
constexpr size_t kMaxPooledSize = 16 * kMiB;
// The cache only holds what was once in use, so a client stays far below this.
constexpr size_t kMaxCachedBytes = 192 * kMiB;
constexpr size_t kMaxThreadCachedSize = 64 * kKiB;
constexpr size_t kThreadBlocksPerClass = 8;
// Limits the memory that peers can retain by not reading.
constexpr size_t kMaxLentBytes = 128 * kMiB;
// Each doubling of the size has 2^kPrecisionBits classes, which wastes at most an eighth.
constexpr int kPrecisionBits = 3;
constexpr std::align_val_t kAlignment{kBlockSize};

struct SizeClass {
  size_t index;
  size_t block_size;
};

constexpr SizeClass get_size_class(size_t size) {
  const size_t shift = std::bit_width(size - 1) - 1 - kPrecisionBits;
  const size_t step_count = ((size - 1) >> shift) + 1;
  return {(shift << kPrecisionBits) + step_count, step_count << shift};
}

// It never waits for a mutex, whose owner may not exist after fork(), and uses the heap instead.
class BlockCache {
 public:
  void* take_block(size_t class_index) {
    FreeList& list = lists_[class_index];
    const std::unique_lock lock(list.mutex, std::try_to_lock);
    if (!lock || list.blocks.empty()) return nullptr;
    void* block = list.blocks.back();
    list.blocks.pop_back();
    cached_bytes_ -= list.block_size;
    return block;
  }

  void release_block(SizeClass size_class, void* block) {
    // Evicting from each class in turn removes the sizes that are no longer in use.
    for (size_t count = 0; count < lists_.size() && cached_bytes_ > kMaxCachedBytes; ++count) {
      operator delete(take_block(eviction_count_++ % lists_.size()), kAlignment);
    }
    FreeList& list = lists_[size_class.index];
    const std::unique_lock lock(list.mutex, std::try_to_lock);
    if (!lock) {
      operator delete(block, kAlignment);
      return;
    }
    list.block_size = size_class.block_size;
    list.blocks.push_back(block);
    cached_bytes_ += list.block_size;
  }

 private:
  struct FreeList {
    std::mutex mutex;
    size_t block_size = 0;
    std::vector<void*> blocks;
  };

  std::array<FreeList, get_size_class(kMaxPooledSize).index + 1> lists_;
  std::atomic<size_t> cached_bytes_ = 0;
  std::atomic<size_t> eviction_count_ = 0;
};

BlockCache& get_cache() {
  // Never destroyed: a client thread may release a buffer while its process exits.
  static auto* const cache = new BlockCache();
  return *cache;
}

struct ThreadFreeList {
  size_t count = 0;
  std::array<void*, kThreadBlocksPerClass> blocks{};
};
using ThreadFreeLists = std::array<ThreadFreeList, get_size_class(kMaxThreadCachedSize).index + 1>;

// Owned by the thread's ThreadBlockCache. It has no destructor, since a thread may release a block
// while it exits.
thread_local ThreadFreeLists* thread_lists = nullptr;

ThreadFreeList* find_thread_list(SizeClass size_class) {
  if (thread_lists == nullptr || size_class.index >= thread_lists->size()) return nullptr;
  return &(*thread_lists)[size_class.index];
}

void* take_block(SizeClass size_class) {
  ThreadFreeList* list = find_thread_list(size_class);
  if (list != nullptr && list->count > 0) return list->blocks[--list->count];
  return get_cache().take_block(size_class.index);
}

void release_block(SizeClass size_class, void* block) {
  ThreadFreeList* list = find_thread_list(size_class);
  if (list == nullptr || list->count == list->blocks.size()) {
    get_cache().release_block(size_class, block);
    return;
  }
  list->blocks[list->count++] = block;
}

bool is_pooled_size(size_t size) {
  // A cached block would hide overflows and use after free from AddressSanitizer.
  constexpr bool kIsEnabled = __has_feature(address_sanitizer) == 0;
  return kIsEnabled && size > kMaxUnpooledSize && size <= kMaxPooledSize;
}

std::atomic<size_t> lent_bytes = 0;

// The deleter of a pooled block, which also holds the state of its loans.
struct PooledBlock {
  SizeClass size_class;
  uint32_t loan_count = 0;
  bool has_abandoned_loan = false;

  void operator()(char* block) const {
    // Where this call fails, as for locked memory, the block must never be reused.
    if (has_abandoned_loan && madvise(block, size_class.block_size, MADV_DONTNEED) != 0) return;
    release_block(size_class, block);
  }
};

}  // namespace

std::optional<BlockLoan> BlockLoan::try_start(std::shared_ptr<const char> bytes) {
  static const bool has_block_sized_pages = std::cmp_equal(getpagesize(), kBlockSize);
  auto* const block = std::get_deleter<PooledBlock>(bytes);
  if (block == nullptr || !has_block_sized_pages) return std::nullopt;
  const size_t size = block->size_class.block_size;
  if (size % kBlockSize != 0 || lent_bytes + size > kMaxLentBytes) return std::nullopt;
  if (std::atomic_ref(block->loan_count)++ == 0) lent_bytes += size;
  return BlockLoan(std::move(bytes));
}

BlockLoan::~BlockLoan() {
  if (!bytes_) return;
  std::atomic_ref(std::get_deleter<PooledBlock>(bytes_)->has_abandoned_loan) = true;
  finish();
}

void BlockLoan::finish() {
  PooledBlock& block = *std::get_deleter<PooledBlock>(bytes_);
  if (--std::atomic_ref(block.loan_count) == 0) lent_bytes -= block.size_class.block_size;
  bytes_.reset();
}

ThreadBlockCache::ThreadBlockCache() { thread_lists = new ThreadFreeLists(); }

ThreadBlockCache::~ThreadBlockCache() {
  const std::unique_ptr<ThreadFreeLists> lists(std::exchange(thread_lists, nullptr));
  for (const ThreadFreeList& list : *lists) {
    for (void* block : std::span(list.blocks).first(list.count)) operator delete(block, kAlignment);
  }
}

std::shared_ptr<char> allocate_block(size_t size) {
  if (!is_pooled_size(size)) {
    return {static_cast<char*>(operator new(size, kAlignment)),
            [](char* block) { operator delete(block, kAlignment); }};
  }
  const SizeClass size_class = get_size_class(size);
  void* cached = take_block(size_class);
  return {static_cast<char*>(cached ? cached : operator new(size_class.block_size, kAlignment)),
          PooledBlock{size_class}};
}

}  // namespace ldfs
