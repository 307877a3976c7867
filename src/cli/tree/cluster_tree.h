#pragma once

#include "cli/tree/client_pool.h"
#include "cli/tree/tree.h"

namespace ldfs::cli {

struct ClusterAccess {
  ClientPool& clients;
  Duration timeout{};
  uint32_t stripe_size = kDefaultStripeSize;  // Of new files.
};

// Returns the cluster's root directory, as a base directory.
std::shared_ptr<TreeDirectory> open_cluster_base(ClusterAccess access);

}  // namespace ldfs::cli
