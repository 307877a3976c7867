#pragma once

#include <optional>
#include <string>

#include "config/client_config.h"

namespace ldfs {

struct MountOptions {
  std::string mount_point;
  // Lets other local users in. A mount by root with a node or admin credential always does.
  bool allows_other_users = false;
  bool is_foreground = false;
  // Without it, the mount uses as many as its load needs; see ClientPool.
  std::optional<size_t> io_thread_count;
};

// Mounts the cluster and serves it until it is unmounted or the process gets SIGTERM, SIGINT or
// SIGHUP. Without `is_foreground`, the calling process exits with status 0 once the mount exists,
// and this function continues in a detached child.
Status run_mount(const ClientConfig& config, const MountOptions& options);

}  // namespace ldfs
