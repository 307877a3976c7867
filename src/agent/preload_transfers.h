// The command preload::kTransfer: one range or one list in a slot.
#pragma once

#include <cstddef>
#include <vector>

#include "agent/agent_file.h"
#include "agent/preload_regions.h"
#include "client/deferred_copy.h"

namespace ldfs {

struct TransferOutcome {
  size_t result = 0;  // Of the ioctl.
  // For a read, these must be finished before the reply, on any thread. They write to the region.
  std::vector<DeferredCopy> copies;
};

// `region` is the result of PreloadRegions::find_region() for `transfer`.
Task<StatusOr<TransferOutcome>> run_transfer(PreloadRegion& region, AgentFile& file,
                                             const preload::Transfer& transfer,
                                             LivenessCheck is_caller_alive);

}  // namespace ldfs
