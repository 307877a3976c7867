// The names of the logs of MPI-IO's shared file pointers. The manager remembers their removal,
// because a rank that finds no log must tell a removed one from one that never existed.
#pragma once

#include <cerrno>
#include <string_view>

namespace ldfs {

// Starts the name of a log. A random number follows.
inline constexpr std::string_view kPointerLogPrefix = ".ldfs-shared-pointer-";

// The lookup of a log's name with this suffix gives kUnremovedLogError, or ENOENT if the log or its
// directory has been removed.
inline constexpr std::string_view kLogQuerySuffix = "?";
inline constexpr int kUnremovedLogError = ENODATA;

}  // namespace ldfs
