// The connection to the kernel, given its descriptor of /dev/fuse.
#pragma once

#include <string_view>

#include "common/status.h"

namespace ldfs {

// If it is true, the kernel has failed all requests, and their callers may have continued.
bool is_connection_aborted(int device);

// Answers `request` without libfuse.
void reject_request(int device, std::string_view request, int error_number);

// Returns the error number for the reply to a request, given a `status` that may be a peer's. After
// ENOSYS the kernel would never send such a request again, and would let open, fsync and access
// succeed by themselves. It rejects a reply with an invalid number, whose caller then hangs.
int get_reply_errno(const Status& status);

}  // namespace ldfs
