#pragma once

#include "check/checker.h"

namespace ldfs::check {

// Checks the errors and durations of one file's calls, and its opens against its unlinks. Appends
// the first instance of each finding to `violations`.
void check_results(const History& history, const std::vector<const Operation*>& operations,
                   uint32_t stripe_size, const CheckOptions& options,
                   std::vector<Violation>& violations);

// Returns whether a write of other bytes in the range of the write `call` may have started after
// it, and have been stored before `call` returned.
bool is_overtaken(const History& history, const Operation& call);

// Checks that a path led to another file only after an attempt to unlink the previous one.
std::vector<Violation> check_paths(const History& history);

}  // namespace ldfs::check
