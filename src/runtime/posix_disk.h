#pragma once

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/event_loop.h"

namespace ldfs {

// Opens `directory`, creating it if it is missing, for direct I/O on worker threads. It stays
// locked until the disk and its files are destroyed; a directory in use fails with EBUSY.
StatusOr<std::unique_ptr<Disk>> open_posix_disk(EventLoop& loop, const std::string& directory);

}  // namespace ldfs
