// A process-wide cache of large blocks. Without it malloc() returns them to the kernel, and each
// reuse costs page faults that take longer than filling the block. See journal/transport.md.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>

namespace ldfs {

// Returns uninitialized memory at a multiple of kBlockSize. Thread-safe, and safe after fork().
std::shared_ptr<char> allocate_block(size_t size);

// Keeps a block while the kernel refers to its pages, as a socket does after splice(2). If the loan
// is destroyed without finish(), the kernel keeps those pages unchanged, and the block gets new
// ones before its reuse. Thread-safe for different loans of one block.
class BlockLoan {
 public:
  // `bytes` points into the block. Returns nothing unless that is a block of allocate_block() with
  // whole pages in the cache's sizes, or while 128 MiB of blocks are lent.
  static std::optional<BlockLoan> try_start(std::shared_ptr<const char> bytes);

  BlockLoan(BlockLoan&&) noexcept = default;
  BlockLoan& operator=(BlockLoan&&) = delete;
  ~BlockLoan();

  // The kernel has released the pages.
  void finish();

 private:
  explicit BlockLoan(std::shared_ptr<const char> bytes) : bytes_(std::move(bytes)) {}

  std::shared_ptr<const char> bytes_;
};

// While it exists, its thread reuses the small blocks that it has released itself, which takes no
// lock and keeps them in that core's cache. It holds at most 6 MiB. A thread has at most one.
class ThreadBlockCache {
 public:
  ThreadBlockCache();
  ThreadBlockCache(const ThreadBlockCache&) = delete;
  ThreadBlockCache& operator=(const ThreadBlockCache&) = delete;
  ~ThreadBlockCache();
};

}  // namespace ldfs
