// List calls of a simulated client. The history has one operation for each range.
#pragma once

#include "simulation/harness/client_node.h"

namespace ldfs {

Task<Status> write_list(HistoryRecorder& recorder, ClientFile file, std::vector<ByteRange> ranges,
                        Duration timeout);
Task<Status> read_list(ClientFile file, std::vector<ByteRange> ranges, Duration timeout);

}  // namespace ldfs
