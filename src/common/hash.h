#pragma once

#include <cstdint>

namespace ldfs {

// The SplitMix64 finalizer. Placement depends on it, so unlike a library hash it never changes.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9U;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111ebU;
  return value ^ (value >> 31U);
}

}  // namespace ldfs
