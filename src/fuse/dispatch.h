#pragma once

#include <fuse_lowlevel.h>

namespace ldfs {

// The session's user data must point to a std::optional<FileSystem> that has a value while requests
// are processed.
fuse_lowlevel_ops make_fuse_operations();

}  // namespace ldfs
