// The outcomes of the write and read protocol that a client handles itself. They travel in a
// Status, and never reach an application. Any other error reply is final.
#pragma once

#include <optional>

#include "common/status.h"

namespace ldfs {

// The values are part of the wire format. Except as noted, the refused attempt has appended nothing
// that can commit.
enum class Refusal : uint8_t {
  // The server is not the group's primary. Refresh the routes and resend.
  kNotPrimary = 1,
  // As kNotPrimary, but a record that the attempt appended may have been committed.
  kInterrupted = 2,
  // The server cannot hold or finish the request now. Resend it after a delay.
  kBusy = 3,
  // The payload does not match its checksum.
  kCorruptPayload = 4,
  // The reason for closing a connection after an orderly stop. Its requests count as kInterrupted.
  kServerStopped = 5,
  // The group no longer has the state on which a conditional write depends.
  kConditionFailed = 6,
  // The file has been encoded since the capability was issued. Renew it, and resend.
  kCapabilityOutdated = 7,
};

// The errno of the result is the closest equivalent of `refusal`, for log messages and for callers
// outside the data path.
Status make_refusal_status(Refusal refusal, const std::string& message);

template <typename... Arguments>
Status make_refusal(Refusal refusal, fmt::format_string<Arguments...> format,
                    Arguments&&... arguments) {
  return make_refusal_status(refusal, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Empty for success and for a final error.
std::optional<Refusal> find_refusal(const Status& status);

}  // namespace ldfs
