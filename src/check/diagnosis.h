#pragma once

#include "check/attribution.h"
#include "check/checker.h"

namespace ldfs::check {

// Searches all of `history` for the origin of the mismatched bytes, and names the broken promise.
Violation diagnose_mismatch(const History& history, const Mismatch& mismatch);

}  // namespace ldfs::check
