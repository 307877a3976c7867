// Incompressible file contents that are a function of the seed and the offset alone.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace ldfs::bench {

// Returns element `index` of the pseudorandom sequence of `seed`.
uint64_t compute_random_word(uint64_t seed, uint64_t index);

void fill_content(uint64_t seed, uint64_t offset, std::span<char> destination);

// Counts the `bytes` that differ from the content at `offset`. With `allows_holes`, zeros match.
uint64_t count_wrong_bytes(uint64_t seed, uint64_t offset, std::string_view bytes,
                           bool allows_holes);

}  // namespace ldfs::bench
