#pragma once

#include <optional>

#include "mpiio/access.h"
#include "mpiio/communicator.h"

namespace ldfs::mpiio {

struct OpenedFile {
  std::unique_ptr<Communicator> communicator;
  MountFile file;
  int access_mode = 0;
  int64_t initial_position = 0;
  std::string pointer_log_path;
};

// Collective. Returns nothing on all ranks if rank 0's `name` is not on a mount. An error on any
// rank is thrown on all.
std::optional<OpenedFile> open_collectively(MPI_Comm communicator, const char* name,
                                            int access_mode);

}  // namespace ldfs::mpiio
