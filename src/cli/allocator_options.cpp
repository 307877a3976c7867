#include <malloc.h>

// The defaults of jemalloc, which the environment variable MALLOC_CONF overrides. A server touches
// the state of thousands of connections in turn, so a heap in huge pages saves it many TLB misses.
// Few arenas keep the number of partly used huge pages small. See journal/performance.md.
extern "C" {
[[gnu::visibility("default")]] extern const char* const malloc_conf = "thp:always,narenas:2";

// conda-forge's jemalloc, which the client archive bundles, does not export this function. glibc's
// would then return memory that jemalloc's free() cannot take. See journal/client-archive.md.
[[gnu::visibility("default")]] void* aligned_alloc(size_t alignment, size_t size) noexcept {
  return memalign(alignment, size);
}
}
