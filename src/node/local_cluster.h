// A deployment whose nodes are background processes on this machine.
#pragma once

#include <filesystem>

#include "common/status.h"
#include "runtime/event_loop.h"

namespace ldfs {

inline constexpr uint32_t kDefaultLocalServerCount = 4;

// 0 means the value of the existing cluster, or the default for a new one.
struct LocalClusterOptions {
  uint32_t server_count = 0;
  uint32_t manager_count = 0;
  uint32_t replicas = 0;
  uint64_t capacity_bytes = 0;
};

// Creates the cluster or adds servers to it, starts its stopped nodes and waits until it serves.
Status start_local_cluster(EventLoop& loop, const std::filesystem::path& directory,
                           const LocalClusterOptions& options, Duration timeout);
Status start_local_node(const std::filesystem::path& directory, const std::string& name);
Status stop_local_cluster(const std::filesystem::path& directory);

}  // namespace ldfs
