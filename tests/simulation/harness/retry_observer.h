#pragma once

#include "simulation/harness/history_recorder.h"
#include "simulation/harness/message_proxy.h"

namespace ldfs {

// Adds to the history each piece that is resent after a failover of its group. It uses only the
// messages on the network, not what clients or managers conclude from them.
void observe_retries(MessageProxy& proxy, HistoryRecorder& recorder);

}  // namespace ldfs
