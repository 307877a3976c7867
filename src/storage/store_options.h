#pragma once

#include <string>

#include "common/types.h"

namespace ldfs {

struct StoreOptions {
  ClusterId cluster_id = 0;
  std::string server_name;
  // The limit on the size of the data directory. 0 means what the file system can hold.
  uint64_t capacity_bytes = 0;
  // The limit on the memory of indexes, applied tables and caches.
  uint64_t memory_budget_bytes = 512 * kMiB;
};

}  // namespace ldfs
