#pragma once

#include "check/checker.h"

namespace ldfs::check {

// Checks the appends, log reads and size queries among the `operations` of one file (P10). Adds at
// most one violation.
void check_log(const std::vector<const Operation*>& operations, std::vector<Violation>& violations);

}  // namespace ldfs::check
