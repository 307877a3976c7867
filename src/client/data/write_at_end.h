#pragma once

#include <cstddef>
#include <cstdint>

namespace ldfs {

struct WriteAtEndResult {
  size_t byte_count = 0;
  uint64_t file_size = 0;  // As of the call's last query or write.
};

}  // namespace ldfs
