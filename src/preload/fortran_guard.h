#pragma once

namespace ldfs::preload {

// To be called when write() has failed for the code at `caller`. Ends the process if that is
// libgfortran and `descriptor` is on a mount: it would report success, and later write the same
// buffer at another record's offset. Leaves errno alone.
void exit_if_fortran_write(int descriptor, const void* caller);

}  // namespace ldfs::preload
