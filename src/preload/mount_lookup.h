// Tells whether a file is on an ldfs mount, without a request if the mount table lists it. A dead
// FUSE mount that is not listed cannot be identified, and counts as ldfs.
#pragma once

#include <array>
#include <climits>
#include <optional>

#pragma GCC visibility push(default)  // For the MPI-IO backends.
namespace ldfs::preload {

using PathBuffer = std::array<char, PATH_MAX>;

bool is_mount_descriptor(int descriptor);
// A quick necessary condition: whether it is a regular file of a file system without a device.
bool has_anonymous_device(int descriptor);

// Can send a request. Allocates memory only for a program on a FUSE file system.
bool is_program_on_mount();

// For messages.
PathBuffer read_descriptor_path(int descriptor);

struct MountPath {
  PathBuffer mount_point;  // Or the working directory, for a relative path that starts on a mount.
  PathBuffer remainder;    // It need not exist, and may leave the mount again.
};

// Resolves `path` until it enters a mount. Returns nothing if it enters none.
std::optional<MountPath> find_mount_path(const char* path);

// Whether `error_number` of a call on `path` is a failure of a mount, and says nothing of the path.
bool is_mount_failure(const char* path, int error_number);

}  // namespace ldfs::preload
#pragma GCC visibility pop
