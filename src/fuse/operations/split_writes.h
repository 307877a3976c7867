// The kernel splits a write with many pages or vectors into several requests, at offsets that
// depend on the caller's memory. These functions write each piece of such a call as a whole.
#pragma once

#include "fuse/compatibility/caller.h"
#include "fuse/file_system.h"

namespace ldfs {

// Returns the length to which the kernel has shortened `call`, which starts at `offset`, unless the
// caller's RLIMIT_FSIZE is unknown. No byte past that length may be written.
std::optional<uint64_t> find_call_length(pid_t thread_id, const CallerWrite& call, uint64_t offset);

// Given the `data` of a request at the start of `range`, returns that range of the bytes of `call`.
// Returns `data` if the caller's memory is unreadable or has changed.
Task<Buffer> complete_data(FileSystem& file_system, pid_t thread_id, const CallerWrite& call,
                           Buffer data, ByteRange range);

// Serves a positional WRITE request. If its call has more requests, this reads their bytes from the
// caller's memory and writes them ahead, in whole pieces. It returns once `data` is durable.
// `is_call_running` is as for WriteStream.
Task<Status> write_whole_pieces(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                                uint64_t offset, Buffer data, std::optional<CallerWrite> call,
                                LivenessCheck is_call_running);

// For preload::kAnnounceWrite.

// Returns the result of that command.
Task<bool> record_write_announcement(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                                     preload::WriteAnnouncement announcement);
// Removes the caller's announced call, and returns it if the request for `data` is its next.
// Otherwise it first stores the bytes of that call which the kernel has counted.
Task<StatusOr<std::optional<AnnouncedWrite>>> take_announced_write(FuseRequest& request,
                                                                   OpenFile& file, uint64_t offset,
                                                                   std::string_view data);
// Serves a WRITE request of `call`, whose caller is untraceable. Only the last request waits until
// all bytes are durable.
Task<Status> write_announced_data(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                                  uint64_t offset, Buffer data, AnnouncedWrite call);
// Writes the remaining bytes of such a call that the kernel has ended early.
Task<StatusOr<preload::WriteResult>> finish_announced_write(FuseRequest& request, OpenFile& file);

}  // namespace ldfs
