// Checks that no write replaced one that started after its window, which linearizability alone
// would allow.
#pragma once

#include <optional>

#include "check/checker.h"
#include "check/stripe_history.h"

namespace ldfs::check {

// A window is known from History::retried_pieces, or CheckOptions::max_delay or replica_count.
std::optional<Violation> check_retries(const History& history, const AttributedStripe& attributed,
                                       const CheckOptions& options);

}  // namespace ldfs::check
