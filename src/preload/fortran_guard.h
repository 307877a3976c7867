#pragma once

#include <string_view>

namespace ldfs::preload {

// Every copy of a runtime has its marker, also a static one in a stripped program.
inline constexpr std::string_view kGfortranMarker = "GFORTRAN_UNBUFFERED_PRECONNECTED";
inline constexpr std::string_view kFlangMarker = "fatal Fortran runtime error";

// To be called when the libc `function` has failed for the code at `caller`. Ends the process if
// that is a Fortran runtime and `descriptor` is on a mount. Leaves errno alone.
//
// gfortran and flang report success after a failed write of their buffer, and gfortran later writes
// it at another record's offset. gfortran reports a failed formatted read as the end of the file,
// and after an unformatted one takes its old buffer for the bytes at the new offset.
void exit_if_fortran_call(const char* function, int descriptor, const void* caller);

}  // namespace ldfs::preload
