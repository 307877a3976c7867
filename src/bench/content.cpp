#include "bench/content.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace ldfs::bench {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
// The constants of the wyrand generator, which needs one multiplication per word.
constexpr uint64_t kIncrement = 0xa0761d6478bd642f;
constexpr uint64_t kMask = 0xe7037ed1a0b428db;

uint64_t mix_state(uint64_t state) {
  const __uint128_t product = static_cast<__uint128_t>(state) * (state ^ kMask);
  return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
}

uint64_t get_state(uint64_t seed, uint64_t index) {
  return mix_state((seed + 1) * kIncrement) + index * kIncrement;
}

// `destination` lies within one word.
void fill_partial_word(uint64_t seed, uint64_t offset, std::span<char> destination) {
  const uint64_t word = compute_random_word(seed, offset / kWordSize);
  std::copy_n(reinterpret_cast<const char*>(&word) + offset % kWordSize, destination.size(),
              destination.data());
}

}  // namespace

uint64_t compute_random_word(uint64_t seed, uint64_t index) {
  return mix_state(get_state(seed, index));
}

void fill_content(uint64_t seed, uint64_t offset, std::span<char> destination) {
  const size_t head_size = std::min(-offset % kWordSize, destination.size());
  const size_t tail_index = destination.size() - (destination.size() - head_size) % kWordSize;
  fill_partial_word(seed, offset, destination.first(head_size));
  uint64_t state = get_state(seed, (offset + head_size) / kWordSize);
#pragma unroll 4
  for (size_t index = head_size; index < tail_index; index += kWordSize, state += kIncrement) {
    const uint64_t word = mix_state(state);
    std::memcpy(&destination[index], &word, kWordSize);
  }
  fill_partial_word(seed, offset + tail_index, destination.subspan(tail_index));
}

uint64_t count_wrong_bytes(uint64_t seed, uint64_t offset, std::string_view bytes,
                           bool allows_holes) {
  std::array<char, 4096> expected;
  uint64_t count = 0;
  for (size_t chunk_offset = 0; chunk_offset < bytes.size(); chunk_offset += expected.size()) {
    const std::string_view actual = bytes.substr(chunk_offset, expected.size());
    fill_content(seed, offset + chunk_offset, {expected.data(), actual.size()});
    if (actual == std::string_view(expected.data(), actual.size())) continue;
    for (size_t index = 0; index < actual.size(); ++index) {
      if (actual[index] != expected[index] && (!allows_holes || actual[index] != 0)) ++count;
    }
  }
  return count;
}

}  // namespace ldfs::bench
