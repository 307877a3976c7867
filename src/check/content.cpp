#include "check/content.h"

#include <algorithm>
#include <cstring>

namespace ldfs::check {
namespace {

constexpr uint64_t kTopBits = 0x8080808080808080;
constexpr uint64_t kWordSize = sizeof(uint64_t);

// The MurmurHash3 finalizer.
uint64_t hash_word(uint64_t value) {
  value = (value ^ (value >> 33U)) * 0xff51afd7ed558ccdU;
  value = (value ^ (value >> 33U)) * 0xc4ceb9fe1a85ec53U;
  return value ^ (value >> 33U);
}

// Returns the aligned word around file offset `offset` of a run with `pattern`.
uint64_t get_word(uint64_t pattern, uint64_t offset) {
  return pattern == kZeroPattern ? 0 : pattern ^ (hash_word(~(offset / kWordSize)) & ~kTopBits);
}

uint64_t get_shift(uint64_t offset) { return 8 * (offset % kWordSize); }

bool is_data(char byte) { return static_cast<uint8_t>(byte) >= 0x80; }

// Returns a pattern that matches the leading data bytes of `bytes`, up to 8 of them.
uint64_t infer_pattern(uint64_t offset, std::string_view bytes) {
  uint64_t pattern = kTopBits;
  for (const char byte : bytes.substr(0, kWordSize)) {
    if (!is_data(byte)) break;
    const uint64_t shift = get_shift(offset);
    const uint64_t mask = get_word(kTopBits, offset++) >> shift;
    pattern |= ((static_cast<uint8_t>(byte) ^ mask) & 0xffU) << shift;
  }
  return pattern;
}

size_t count_matching_bytes(uint64_t pattern, uint64_t offset, std::string_view bytes) {
  size_t count = 0;
  while (count < bytes.size()) {
    const uint64_t shift = get_shift(offset + count);
    const uint64_t expected = get_word(pattern, offset + count) >> shift;
    if (shift == 0 && bytes.size() - count >= kWordSize &&
        std::memcmp(&bytes[count], &expected, kWordSize) == 0) {
      count += kWordSize;
    } else if (bytes[count] == static_cast<char>(expected)) {
      ++count;
    } else {
      break;
    }
  }
  return count;
}

ContentRun find_first_run(uint64_t offset, std::string_view bytes) {
  const auto is_valid = [](char byte) { return byte == 0 || is_data(byte); };
  if (!is_valid(bytes.front())) {
    return {static_cast<uint32_t>(std::ranges::find_if(bytes, is_valid) - bytes.begin()),
            kInvalidPattern};
  }
  const uint64_t pattern = bytes.front() == 0 ? kZeroPattern : infer_pattern(offset, bytes);
  return {static_cast<uint32_t>(count_matching_bytes(pattern, offset, bytes)), pattern};
}

}  // namespace

uint64_t get_pattern(uint64_t tag) { return hash_word(tag) | kTopBits; }

void fill_content(uint64_t tag, uint64_t offset, std::span<char> destination) {
  const uint64_t pattern = get_pattern(tag);
  for (size_t index = 0; index < destination.size();) {
    const uint64_t shift = get_shift(offset + index);
    const uint64_t word = get_word(pattern, offset + index) >> shift;
    if (shift == 0 && destination.size() - index >= kWordSize) {
      std::memcpy(&destination[index], &word, kWordSize);
      index += kWordSize;
    } else {
      destination[index++] = static_cast<char>(word);
    }
  }
}

std::vector<ContentRun> summarize_content(uint64_t offset, std::string_view bytes) {
  std::vector<ContentRun> runs;
  for (size_t index = 0; index < bytes.size(); index += runs.back().length) {
    runs.push_back(find_first_run(offset + index, bytes.substr(index)));
  }
  return runs;
}

}  // namespace ldfs::check
