#include "workload.h"

#include <sys/mman.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace ldfs::roofline {

void check_call(bool has_succeeded, const char* operation) {
  if (has_succeeded) return;
  std::perror(operation);
  std::_Exit(1);
}

void fill_content(uint64_t seed, std::span<char> bytes) {
#pragma GCC unroll 4
  for (size_t index = 0; index + sizeof(seed) <= bytes.size(); index += sizeof(seed)) {
    seed += 0x9e37'79b9'7f4a'7c15;
    const __uint128_t product = static_cast<__uint128_t>(seed) * ~seed;
    const uint64_t word = static_cast<uint64_t>(product >> 64U) ^ static_cast<uint64_t>(product);
    std::memcpy(&bytes[index], &word, sizeof(word));
  }
}

char* allocate_memory(size_t size) {
  constexpr size_t kHugePageSize = 2 * kMiB;
  const size_t allocated_size = round_up(size, kHugePageSize);
  auto* const memory = static_cast<char*>(std::aligned_alloc(kHugePageSize, allocated_size));
  check_call(memory != nullptr, "aligned_alloc");
  madvise(memory, allocated_size, MADV_HUGEPAGE);
  fill_content(size, {memory, size});
  return memory;
}

}  // namespace ldfs::roofline
