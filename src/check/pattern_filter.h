#pragma once

#include <bit>

#include "check/history.h"

namespace ldfs::check {

// Tests whether one mutation can have stored all of some observed bytes. Fewer than 8 bytes
// determine only part of a pattern, so several writes may match.
class PatternFilter {
 public:
  // Adds the observation that the non-empty `range` holds `pattern`.
  void add_bytes(ByteRange range, uint64_t pattern) {
    const uint64_t low_bytes = ~uint64_t{0} >> (64 - 8 * std::min<uint64_t>(range.size(), 8));
    const uint64_t mask = std::rotl(low_bytes, static_cast<int>(8 * (range.begin % 8)));
    set_bits_ |= pattern & mask;
    clear_bits_ |= ~pattern & mask;
  }

  bool matches(uint64_t pattern) const {
    return ((~pattern & set_bits_) | (pattern & clear_bits_)) == 0;
  }

 private:
  uint64_t set_bits_ = 0;
  uint64_t clear_bits_ = 0;
};

inline uint64_t get_stored_pattern(const Operation& mutation) {
  return mutation.kind == OperationKind::kWrite ? get_pattern(mutation.tag) : kZeroPattern;
}

}  // namespace ldfs::check
