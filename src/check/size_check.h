// Checks the sizes and read lengths of one file against its truncates and writes.
//
// A size is the maximum over the file's groups, each sampled at its own instant during the call,
// with no truncate in between. A group's size is that of its last truncate, extension or piece,
// whichever is highest.
#pragma once

#include <optional>

#include "check/checker.h"
#include "check/stripe_history.h"

namespace ldfs::check {

// Returns the offset from which `operation` found no bytes, if it found the end of the file.
std::optional<uint64_t> get_size_limit(const Operation& operation);

// Of a call with a size limit: whether the file also reached that limit.
bool has_exact_size(const Operation& operation);

// Zeros that come from a truncate lie past its size, so a later call must have extended the file.
std::optional<Violation> check_truncated_holes(const std::vector<const Operation*>& operations,
                                               std::span<const AttributedStripe> stripes,
                                               uint32_t stripe_size);

// Appends to `violations`. Returns the calls that found a size that no resize explains, so that
// a piece must end at their get_size_limit().
std::vector<const Operation*> check_sizes(const std::vector<const Operation*>& operations,
                                          uint32_t stripe_size, std::vector<Violation>& violations);

}  // namespace ldfs::check
