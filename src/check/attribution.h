// Finds the mutation from which each observed byte of a stripe came.
#pragma once

#include <optional>

#include "check/stripe_history.h"

namespace ldfs::check {

// Observed bytes that have the same candidates, of which none matches them all.
struct Mismatch {
  const Observation* observation = nullptr;
  ByteRange range;
  std::vector<const Operation*> candidates;
};

struct AttributionResult {
  // Grouped by observation, then sorted by offset. Omits bytes that several candidates match.
  std::vector<Attribution> attributions;
  // The earliest one. If it is set, `attributions` is incomplete.
  std::optional<Mismatch> mismatch;
};

AttributionResult attribute_observations(const StripeHistory& stripe);

}  // namespace ldfs::check
