#pragma once

#include "runtime/disk.h"

namespace ldfs {

// Opens or creates the file `name`, and makes its name, contents and `size` bytes of space durable.
inline Task<StatusOr<std::shared_ptr<File>>> open_preallocated_file(Disk& disk, std::string name,
                                                                    uint64_t size) {
  auto file = co_await disk.open_file(name, OpenMode::kCreateIfMissing);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  LDFS_CO_RETURN_IF_ERROR(co_await (*file)->allocate(size));
  LDFS_CO_RETURN_IF_ERROR(co_await (*file)->sync());
  LDFS_CO_RETURN_IF_ERROR(co_await disk.sync_directory());
  co_return file;
}

}  // namespace ldfs
