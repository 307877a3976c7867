#pragma once

#include "common/types.h"

namespace ldfs {

// What a group knows about the shadow that has its encoded extents. The default means none.
struct ShadowReference {
  static constexpr bool kHasFixedLayout = true;

  uint32_t generation = 0;
  uint32_t data_cell_count = 0;

  bool operator==(const ShadowReference&) const = default;
};

// The values of FileRegister::kShadow, which rise with the generation.
constexpr uint64_t encode_shadow_reference(ShadowReference reference) {
  return (uint64_t{reference.generation} << 8U) + reference.data_cell_count;
}
constexpr ShadowReference decode_shadow_reference(uint64_t value) {
  return {static_cast<uint32_t>(value >> 8U), static_cast<uint32_t>(value & 0xFFU)};
}

}  // namespace ldfs
