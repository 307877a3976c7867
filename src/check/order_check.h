// Checks that one order of a stripe's mutations and observations explains all attributions.
#pragma once

#include <optional>

#include "check/checker.h"
#include "check/stripe_history.h"

namespace ldfs::check {

std::optional<Violation> check_order(const StripeHistory& stripe,
                                     const std::vector<Attribution>& attributions);

}  // namespace ldfs::check
