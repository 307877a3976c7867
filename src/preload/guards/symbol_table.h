// Queries of the executable's full symbol table, which is not loaded.
#pragma once

#include <link.h>

#include <string_view>

namespace ldfs::preload {

// Whether the return address `caller` is in a Fortran main program, or in a global function whose
// name does not start with `excluded_prefix`. Returns false if `program` is stripped or unreadable.
// Allocates no memory, and leaves errno alone.
bool is_in_global_function(const dl_phdr_info& program, const void* caller,
                           std::string_view excluded_prefix);

}  // namespace ldfs::preload
