// A systematic Reed-Solomon code from ISA-L's Cauchy matrix. It is part of the stored format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace ldfs {

struct SourceCell {
  uint32_t index = 0;  // In the codeword. The data cells come first.
  const char* bytes = nullptr;
};

struct TargetCell {
  uint32_t index = 0;
  char* bytes = nullptr;
};

// Computes `size` bytes of each of at most kParityCellCount `targets`. `sources` are as many
// distinct cells as the code has data cells.
void compute_cells(std::span<const SourceCell> sources, std::span<const TargetCell> targets,
                   size_t size);

}  // namespace ldfs
