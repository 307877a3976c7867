// The part of a history that concerns one stripe, which is the unit of atomicity. Linearizability
// is a local property, so stripes are checked independently.
#pragma once

#include <vector>

#include "check/history.h"

namespace ldfs::check {

// The part of a write or truncate inside the stripe.
struct Mutation {
  const Operation* operation = nullptr;
  ByteRange range;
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
};

struct StripeHistory {
  ByteRange range;
  std::vector<Mutation> mutations;  // Includes get_creation(), and no rejected calls.
  std::vector<Observation> observations;
};

// States that an observation certainly found the bytes of one mutation in `range`.
struct Attribution {
  uint32_t observation_index = 0;
  uint32_t mutation_index = 0;
  ByteRange range;
};

// Returns the stripes that one file's `operations` wrote or read. `piece_end_calls` is the result
// of check_sizes().
std::vector<StripeHistory> split_into_stripes(const std::vector<const Operation*>& operations,
                                              const std::vector<const Operation*>& piece_end_calls,
                                              uint32_t stripe_size);

}  // namespace ldfs::check
