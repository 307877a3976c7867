// The list call that libldfs_preload.so exports to the other libraries of `ldfs run`.
#pragma once

#include <sys/uio.h>

#include "preload/protocol.h"

// Reads or writes `ranges` of the file. `vectors` is one stream of bytes, in the order of `ranges`
// and of the same total length. Neither count is limited, and it uses at most one slot and 1 MiB.
// Ascending offsets are fastest: the ranges of each group then share requests. Writes that overlap
// apply in list order.
//
// A write returns the total length once all of it is durable. A read returns the number of bytes
// before the end of the file, and leaves the others unchanged. After an error the result is -1,
// errno is set, and any of the ranges may have been written. The file offset does not change.
extern "C" [[gnu::visibility("default")]] ssize_t ldfs_preload_transfer_list(
    int descriptor, ldfs::preload::Operation operation, const ldfs::preload::ListRange* ranges,
    size_t range_count, const iovec* vectors, size_t vector_count);
