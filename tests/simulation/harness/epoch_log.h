#pragma once

#include "simulation/harness/message_proxy.h"

namespace ldfs {

// If the simulator is logging, logs each seal, end index and new map entry that passes `proxy`.
void log_epoch_changes(MessageProxy& proxy);

}  // namespace ldfs
