// The part of a history that concerns one stripe, which is the unit of atomicity of reads and
// writes. Only truncates, extensions and sizes tie the stripes of a file together.
#pragma once

#include <vector>

#include "check/history.h"

namespace ldfs::check {

// Identifies a step of a call that happens at one instant. That of a piece is its stripe's index.
using StepId = uint64_t;
// A truncate or an extension, or the finding that no stripe has bytes past some size.
inline constexpr StepId kWholeFileStep = UINT64_MAX;
// The finding that the file reaches that size. Writes may lie between the two, but no truncate.
inline constexpr StepId kLastByteStep = kWholeFileStep - 1;

// The part of a write or truncate inside the stripe.
struct Mutation {
  const Operation* operation = nullptr;
  ByteRange range;
  StepId step = kWholeFileStep;
};

struct ObservedRun {
  ByteRange range;
  uint64_t pattern = kZeroPattern;
};

// What a successful call found in `range` at one instant. Bytes past the end of the file count as
// zeros.
struct Observation {
  const Operation* operation = nullptr;
  ByteRange range;
  // They tile `range`. With none, the call found that a written piece ends at `range.end`.
  std::vector<ObservedRun> runs;
  StepId step = kWholeFileStep;
};

struct StripeHistory {
  ByteRange range;
  std::vector<Mutation> mutations;  // Includes get_creation(), and no rejected calls.
  std::vector<Observation> observations;
  bool is_size = false;  // Whether it stands for the file's size; see size_history.h.
};

// States that an observation certainly found the bytes of one mutation in `range`.
struct Attribution {
  uint32_t observation_index = 0;
  uint32_t mutation_index = 0;
  ByteRange range;
};

struct AttributedStripe {
  const StripeHistory* history = nullptr;
  std::vector<Attribution> attributions;
};

// Returns the stripes that one file's `operations` wrote or read. `piece_end_calls` is the result
// of check_sizes().
std::vector<StripeHistory> split_into_stripes(const std::vector<const Operation*>& operations,
                                              const std::vector<const Operation*>& piece_end_calls,
                                              uint32_t stripe_size);

}  // namespace ldfs::check
