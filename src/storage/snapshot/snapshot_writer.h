#pragma once

#include "storage/group_store.h"
#include "storage/log/log_writer.h"
#include "storage/snapshot/root_files.h"

namespace ldfs::storage {

// Writes the snapshots that `context.schedule` requests, and after each frees the segments that
// it does not reference. Returns when the disk has failed. See Store::Handlers for `on_snapshot`.
Task<> run_snapshots(StoreContext& context, GroupMap& groups, const LogWriter& log,
                     RootFiles& root_files, absl::AnyInvocable<Future<bool>()>& on_snapshot);

}  // namespace ldfs::storage
