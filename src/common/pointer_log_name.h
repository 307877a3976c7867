// The names of the logs of MPI-IO's shared file pointers. The manager remembers their removal,
// because a rank that finds no log must tell a removed one from one that never existed.
#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <string_view>

namespace ldfs {

// Starts the name of a log. The log's number follows, then "-" and a random number. The log's
// number is the time of MPI_File_open in nanoseconds; a wrong clock can only cause a spurious
// error.
inline constexpr std::string_view kPointerLogPrefix = ".ldfs-shared-pointer-";

// MPI_File_close gives a log these permission bits before it removes it. No rank looks for that log
// again, so its removal needs no record.
inline constexpr mode_t kFinishedLogMode = S_ISVTX;

// The lookup of an unfinished log's name with this suffix gives kUnremovedLogError, or ENOENT if
// the log or its directory may have been removed.
inline constexpr std::string_view kLogQuerySuffix = "?";
inline constexpr int kUnremovedLogError = ENODATA;

}  // namespace ldfs
