// Queries about the program and the shared libraries of this process.
#pragma once

#include <string_view>

namespace ldfs::preload {

// PnetCDF's internal functions have this prefix, and name themselves in error messages.
inline constexpr std::string_view kPnetcdfMarker = "ncmpio_";

// Returns a dlopen() handle of the library whose `symbol` the code at `caller` would use without
// the preload library, or null.
void* open_hidden_library(const char* symbol, const void* caller);

// A library that precedes this one, such as an I/O profiler, calls `function` for the real caller.
// Returns an address in that caller. Allocates no memory.
const void* skip_interposers(const char* function, const void* caller);

// Whether the library that holds `address` refers to `symbol` without defining it.
bool imports_symbol(const void* address, const char* symbol);

// Returns the address of `symbol` in the library that holds `address`, or null.
void* find_symbol_beside(const void* address, const char* symbol);

// Whether the program or library that holds `address` has `text` among its constants.
[[gnu::visibility("default")]] bool has_constant(const void* address, std::string_view text);

}  // namespace ldfs::preload
