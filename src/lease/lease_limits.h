#pragma once

#include <cstdint>

namespace ldfs {

// What the leader keeps in memory for the whole cluster. CredentialQuota divides each count.
struct LeaseLimits {
  uint64_t lease_count = 262144;
  uint64_t open_file_count = 16777216;  // Of pairs of a lease and a file.
  uint64_t lock_count = 4194304;        // Includes the waiting requests.
};

}  // namespace ldfs
