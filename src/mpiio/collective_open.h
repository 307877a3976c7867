#pragma once

#include <optional>

#include "mpiio/access.h"
#include "mpiio/communicator.h"
#include "mpiio/directory_entry.h"
#include "mpiio/shared_pointer.h"

namespace ldfs::mpiio {

struct OpenedFile {
  std::unique_ptr<Communicator> communicator;
  MountFile file;
  int access_mode = 0;
  int64_t initial_position = 0;
  PointerLog pointer_log;
  FileIdentity identity;
  std::optional<DirectoryEntry> entry_to_delete;  // On rank 0, for MPI_MODE_DELETE_ON_CLOSE.
};

// Collective. Returns nothing on all ranks if rank 0's `name` is not on a mount. An error on any
// rank is thrown on all.
std::optional<OpenedFile> open_collectively(MPI_Comm communicator, const char* name,
                                            int access_mode);

}  // namespace ldfs::mpiio
