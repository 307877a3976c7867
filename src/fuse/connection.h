// The connection to the kernel, given its descriptor of /dev/fuse.
#pragma once

#include <string_view>

namespace ldfs {

// If it is true, the kernel has failed all requests, and their callers may have continued.
bool is_connection_aborted(int device);

// Answers `request` without libfuse.
void reject_request(int device, std::string_view request, int error_number);

}  // namespace ldfs
