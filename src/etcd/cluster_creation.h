#pragma once

#include "etcd/data_directory.h"
#include "etcd/launcher_options.h"
#include "runtime/event_loop.h"
#include "runtime/key_value_store.h"

namespace ldfs::etcd {

// Atomically replaces the data in `directory` by a stopped etcd cluster with `contents`, whose keys
// must be distinct. When the managers next start, they prefer it to data of any lower `ballot`.
// A cluster that the launchers created has generation 0. Revisions start at `generation` * 2^32.
Task<Status> create_cluster(EventLoop& loop, const LauncherOptions& options,
                            DataDirectory& directory, std::vector<Transaction::Put> contents,
                            uint32_t generation, uint64_t ballot);

}  // namespace ldfs::etcd
