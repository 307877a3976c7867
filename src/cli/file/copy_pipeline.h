#pragma once

#include <functional>

#include "common/buffer.h"
#include "runtime/event_loop.h"

namespace ldfs::cli {

// Takes an offset and a length. The result is short only at the end of the source.
using ChunkReader = std::function<Task<StatusOr<Buffer>>(uint64_t, size_t)>;
// Takes an offset and the data, which stays valid until the task ends.
using ChunkWriter = std::function<Task<Status>(uint64_t, const Buffer&)>;

// Copies until the end of the source, with several reads and writes in flight, each started in the
// order of the offsets. Shows progress under `label`; `expected_size` is 0 if it is unknown.
// After a failed read, it finishes the writes of all earlier chunks.
Task<Status> copy_chunks(Clock& clock, ChunkReader read_chunk, ChunkWriter write_chunk,
                         std::string label, uint64_t expected_size,
                         size_t chunk_size = kMaxStripeSize);

}  // namespace ldfs::cli
