// Checks the sizes and read lengths of one file against its truncates and writes.
//
// A size is the maximum over the file's groups, each sampled at its own instant during the call. A
// group's size is that of its last truncate or the end of its last piece, whichever is higher.
#pragma once

#include <optional>

#include "check/checker.h"

namespace ldfs::check {

// Returns the offset from which `operation` found no bytes, if it found the end of the file.
std::optional<uint64_t> get_size_limit(const Operation& operation);

// Appends to `violations`. Returns the calls that found a size that no truncate explains, so that
// a piece must end at their get_size_limit().
std::vector<const Operation*> check_sizes(const std::vector<const Operation*>& operations,
                                          uint32_t stripe_size, std::vector<Violation>& violations);

}  // namespace ldfs::check
