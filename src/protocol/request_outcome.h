// What the result of one attempt at a manager means for the next step of its call.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "common/status.h"

namespace ldfs {

enum class RequestOutcome : uint8_t {
  kFinal,       // The reply or the error is the result of the call.
  kDeferred,    // The attempt has no effect, and the manager repeats it. No client gets this.
  kNotApplied,  // The attempt has no effect. Send the request to another manager.
  kUnknown,     // The attempt may have an effect. Resend the request to another manager.
};

// `outcome` is not kFinal. It travels as an errno that no final error of a manager has.
Status make_outcome_status(RequestOutcome outcome, const std::string& message);
RequestOutcome get_outcome(const Status& status);

template <typename... Arguments>
Status make_outcome_error(RequestOutcome outcome, fmt::format_string<Arguments...> format,
                          Arguments&&... arguments) {
  return make_outcome_status(outcome, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace ldfs
