// Checks a file in which a few appends race with writes, truncates and extensions, by a search for
// an order of the calls that explains their results.
#pragma once

#include "check/checker.h"

namespace ldfs::check {

inline constexpr size_t kMaxRaceMutationCount = 8;

// Does nothing if the file has more than kMaxRaceMutationCount mutations and appends, or one that
// is not atomic. Ignores the reads that overlap one in time. Adds at most one violation.
void check_race(const std::vector<const Operation*>& operations, uint32_t stripe_size,
                std::vector<Violation>& violations);

}  // namespace ldfs::check
