#pragma once

namespace ldfs::preload {

// Whether `address` is in a library or program that contains serial netCDF.
bool is_netcdf_code(const void* address);

// As exit_if_fortran_call(), for the I/O that netCDF does without a RegionBuffer. With NC_SHARE it
// ignores every failed write. Its own buffer ignores the last one, and after a failed read takes an
// old block for the new one.
void exit_if_netcdf_call(const char* function, int descriptor, const void* caller);

}  // namespace ldfs::preload
