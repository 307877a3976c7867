#pragma once

#include <cstdint>
#include <string>

namespace ldfs {

// Where a server's data directory is. Below a mount point without its disk, the same `path` is
// deeper in its file system, because that file system also contains the mount point.
struct DataLocation {
  std::string path;  // As configured. Empty if the location is unknown.
  // The number of path components between the root of its file system and the directory.
  uint32_t depth = 0;

  bool operator==(const DataLocation&) const = default;
};

}  // namespace ldfs
