#pragma once

namespace ldfs::preload {

// To be called when the libc `function` has failed for the code at `caller`. Ends the process if
// `descriptor` is on a mount and that code is a library that would hide the error. Leaves errno
// alone.
void exit_if_error_is_hidden(const char* function, int descriptor, const void* caller);

}  // namespace ldfs::preload
