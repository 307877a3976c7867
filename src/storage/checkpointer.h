#pragma once

#include "storage/group_state.h"
#include "storage/log_writer.h"
#include "storage/root_files.h"

namespace ldfs::storage {

// Writes the checkpoints that `context.schedule` requests, and after each frees the segments that
// it does not reference. Returns when the disk has failed.
Task<> run_checkpoints(StoreContext& context, GroupMap& groups, const LogWriter& log,
                       RootFiles& root_files);

}  // namespace ldfs::storage
