// A process-wide cache of large blocks. Without it malloc() returns them to the kernel, and each
// reuse costs page faults that take longer than filling the block. See journal/transport.md.
#pragma once

#include <cstddef>
#include <memory>

namespace ldfs {

// Returns uninitialized memory at a multiple of kBlockSize. Thread-safe, and safe after fork().
std::shared_ptr<char> allocate_block(size_t size);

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
