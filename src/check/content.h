// File contents that identify the write that stored them.
//
// A write's tag determines a 64-bit pattern. The byte at file offset i is byte i % 8 of the pattern
// XOR a mask that depends only on i, so any 8 consecutive bytes identify the write and the offset.
// The top bit of every byte is set, so data is never mistaken for a hole.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace ldfs::check {

inline constexpr uint64_t kZeroPattern = 0;
// Stands for bytes from 1 to 127, which no write stores.
inline constexpr uint64_t kInvalidPattern = 0x0101010101010101;

// Consecutive bytes that match one pattern. Run boundaries need not be write boundaries.
struct ContentRun {
  uint32_t length = 0;
  uint64_t pattern = kZeroPattern;

  bool operator==(const ContentRun&) const = default;
};

uint64_t get_pattern(uint64_t tag);

// Fills `destination` with the bytes that the write `tag` stores from file offset `offset`.
void fill_content(uint64_t tag, uint64_t offset, std::span<char> destination);

// Compresses the `bytes` that a read returned from file offset `offset`; at most 2 GiB.
std::vector<ContentRun> summarize_content(uint64_t offset, std::string_view bytes);

}  // namespace ldfs::check
