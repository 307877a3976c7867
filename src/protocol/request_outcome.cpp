#include "protocol/request_outcome.h"

#include <algorithm>
#include <array>

namespace ldfs {
namespace {

struct OutcomeEncoding {
  RequestOutcome outcome{};
  int error_number = 0;
};

// Part of the wire format.
constexpr std::array<OutcomeEncoding, 3> kEncodings{{{RequestOutcome::kDeferred, EINPROGRESS},
                                                     {RequestOutcome::kNotApplied, ERESTART},
                                                     {RequestOutcome::kUnknown, EAGAIN}}};

}  // namespace

Status make_outcome_status(RequestOutcome outcome, const std::string& message) {
  const auto* encoding = std::ranges::find(kEncodings, outcome, &OutcomeEncoding::outcome);
  LDFS_CHECK(encoding != kEncodings.end());
  return make_status(encoding->error_number, message);
}

RequestOutcome get_outcome(const Status& status) {
  const auto* encoding =
      std::ranges::find(kEncodings, get_errno(status), &OutcomeEncoding::error_number);
  return encoding == kEncodings.end() ? RequestOutcome::kFinal : encoding->outcome;
}

}  // namespace ldfs
