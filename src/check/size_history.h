// Represents the size of a file as one more stripe, so that the order check relates it to the data.
//
// Each size has two cells there: one for the pieces that end at it, and one for the extensions to
// it. A truncate clears the cells of all higher sizes, and the last cell, which nothing else
// writes.
#pragma once

#include <optional>

#include "check/checker.h"
#include "check/stripe_history.h"

namespace ldfs::check {

StripeHistory make_size_history(const std::vector<const Operation*>& operations,
                                uint32_t stripe_size);

// Finds the truncate that each size followed, and the call that then raised the size, where only
// one is possible. Returns a violation if none is.
std::optional<Violation> attribute_sizes(const StripeHistory& sizes,
                                         std::vector<Attribution>& attributions);

}  // namespace ldfs::check
