// Checks that one order of the mutations and observations of some stripes explains all
// attributions.
#pragma once

#include <optional>

#include "check/checker.h"
#include "check/stripe_history.h"

namespace ldfs::check {

// A step that several `stripes` contain happens at the same instant in all of them.
std::optional<Violation> check_order(std::span<const AttributedStripe> stripes);

}  // namespace ldfs::check
