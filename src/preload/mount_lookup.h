// Tells whether a file is on an ldfs mount, without a request to the mount.
#pragma once

#include <array>
#include <climits>

#pragma GCC visibility push(default)  // For the MPI-IO backends.
namespace ldfs::preload {

using PathBuffer = std::array<char, PATH_MAX>;

bool is_mount_descriptor(int descriptor);

// Resolves `path` until it enters a mount, and stores the first directory there in `mount_point`.
// Returns false if it enters none. The rest of `path` need not exist, and may leave the mount.
bool find_mount_point(const char* path, PathBuffer& mount_point);

}  // namespace ldfs::preload
#pragma GCC visibility pop
