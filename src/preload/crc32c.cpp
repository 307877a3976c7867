#include "preload/crc32c.h"

#ifdef __x86_64__
#include <immintrin.h>

#include <array>
#include <cstring>
#endif

namespace ldfs::preload {

#ifdef __x86_64__
namespace {

// The instruction has a latency of three cycles, so three blocks of this size run at once.
constexpr size_t kBlockSize = 512;
constexpr uint32_t kReflectedPolynomial = 0x82f63b78;

// x^(8 * kBlockSize - 33). The carry-less product and its reduction supply the other 33 powers.
constexpr uint32_t kBlockFactor = [] {
  uint32_t power = 1U << 31U;
  for (size_t exponent = 0; exponent < 8 * kBlockSize - 33; ++exponent) {
    power = (power >> 1U) ^ ((power & 1U) != 0 ? kReflectedPolynomial : 0);
  }
  return power;
}();

uint64_t load_word(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

// Returns `state` after kBlockSize zero bytes.
[[gnu::target("sse4.2,pclmul")]] uint64_t skip_block(uint64_t state) {
  const __m128i product = _mm_clmulepi64_si128(_mm_cvtsi64_si128(static_cast<int64_t>(state)),
                                               _mm_cvtsi64_si128(kBlockFactor), 0);
  return _mm_crc32_u64(0, _mm_cvtsi128_si64(product));
}

[[gnu::target("sse4.2,pclmul")]] uint32_t compute_with_instruction(std::string_view bytes) {
  uint64_t state = UINT32_MAX;
  for (; bytes.size() >= 3 * kBlockSize; bytes.remove_prefix(3 * kBlockSize)) {
    std::array<uint64_t, 3> states{state};
#pragma unroll 4
    for (size_t offset = 0; offset < kBlockSize; offset += sizeof(uint64_t)) {
      states[0] = _mm_crc32_u64(states[0], load_word(&bytes[offset]));
      states[1] = _mm_crc32_u64(states[1], load_word(&bytes[offset + kBlockSize]));
      states[2] = _mm_crc32_u64(states[2], load_word(&bytes[offset + 2 * kBlockSize]));
    }
    state = skip_block(skip_block(states[0]) ^ states[1]) ^ states[2];
  }
  for (; bytes.size() >= sizeof(uint64_t); bytes.remove_prefix(sizeof(uint64_t))) {
    state = _mm_crc32_u64(state, load_word(&bytes.front()));
  }
  for (const char byte : bytes) state = _mm_crc32_u8(state, byte);
  return ~static_cast<uint32_t>(state);
}

}  // namespace

std::optional<uint32_t> try_compute_crc32c(std::string_view bytes) {
  if (!__builtin_cpu_supports("sse4.2") || !__builtin_cpu_supports("pclmul")) return std::nullopt;
  return compute_with_instruction(bytes);
}
#else
std::optional<uint32_t> try_compute_crc32c(std::string_view /*bytes*/) { return std::nullopt; }
#endif

}  // namespace ldfs::preload
