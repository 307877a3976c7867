#pragma once

#include "check/checker.h"

namespace ldfs::check {

// Reports each path that a listing lacks, although an earlier open found it and no call removed it.
void check_listings(const History& history, std::vector<Violation>& violations);

}  // namespace ldfs::check
