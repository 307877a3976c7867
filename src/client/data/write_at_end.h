#pragma once

#include <cstddef>
#include <cstdint>

namespace ldfs {

// Whether Client::write_at_end() may also write below the end of the file, in a range without data.
enum class HolePolicy : uint8_t { kRefuse, kFill };

struct WriteAtEndResult {
  size_t byte_count = 0;
  uint64_t file_size = 0;  // As of the call's last query or write.
};

}  // namespace ldfs
