// Checks that no retry replaced a younger write, which linearizability alone would allow.
#pragma once

#include <optional>

#include "check/checker.h"
#include "check/stripe_history.h"

namespace ldfs::check {

// A write is known to be a retry from History::retried_pieces or from CheckOptions::max_delay.
std::optional<Violation> check_retries(const History& history, const AttributedStripe& attributed,
                                       const CheckOptions& options);

}  // namespace ldfs::check
