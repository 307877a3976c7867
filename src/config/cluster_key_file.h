#pragma once

#include <string>

#include "protocol/credential.h"

namespace ldfs {

StatusOr<ClusterKey> load_cluster_key(const std::string& path);
// Returns the contents of a cluster key file.
std::string format_cluster_key(const ClusterKey& cluster_key);

}  // namespace ldfs
