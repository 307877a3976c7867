#pragma once

#include <sys/uio.h>

#include <optional>

#include "preload/protocol.h"

namespace ldfs::preload {

// Reads or writes through the mount process, with the result and errno of the system call. A write
// without `offset` uses the kernel's file offset. Returns nothing, and leaves errno alone, if the
// call is for the kernel: that is always correct, and gives the usual errors for invalid arguments.
std::optional<ssize_t> try_transfer(Operation operation, int descriptor, const iovec* vectors,
                                    int vector_count, std::optional<off_t> offset);

// As try_transfer(), for a write with RWF_APPEND. Leaves the file offset alone.
std::optional<ssize_t> try_append(int descriptor, const iovec* vectors, int vector_count);

// Whether `descriptor` is a file on a mount, open for `operation`. Leaves errno alone.
bool is_on_mount(Operation operation, int descriptor);

// The kernel ends a copy at its cached size of the source, which these writes do not update.
// Returns false, with errno set, if `descriptor` is on a mount and its size is unavailable.
bool refresh_cached_size(int descriptor);

}  // namespace ldfs::preload
