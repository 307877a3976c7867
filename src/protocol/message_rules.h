// Who may send each type of message, and from which feature level on.
#pragma once

#include "common/release.h"
#include "common/status.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"

namespace ldfs {

// Returns ENOSYS, for a type that is unknown or that another kind of node serves.
Status make_unknown_message_error(MessageType type);

// Fails with ENOSYS if this release does not know `type`, and with EPERM if a credential with
// `role` may not send it.
Status check_message_sender(MessageType type, Role role);

// Fails with Refusal::kBusy if `type` needs a higher level than `feature_level`, which is that of
// the receiver's map. The sender's map may be newer, so it should resend the message.
Status check_message_level(MessageType type, FeatureLevel feature_level);

}  // namespace ldfs
