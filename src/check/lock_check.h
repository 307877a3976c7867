#pragma once

#include <deque>

#include "check/checker.h"

namespace ldfs::check {

// Checks the locks among the `operations` of one file (P11), which lists the calls of each open
// file description in their order. Adds at most one violation.
//
// A write or truncate that failed under a lost lock counts as failed from the moment at which the
// lock had passed on. Its entry in `operations` is replaced with such a copy, in `fenced_calls`.
void check_locks(std::vector<const Operation*>& operations, std::deque<Operation>& fenced_calls,
                 std::vector<Violation>& violations);

}  // namespace ldfs::check
