// Queries about the program and the shared libraries of this process.
#pragma once

#include <string_view>

#include "preload/guards/guarded_libraries.h"

namespace ldfs::preload {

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

// Whether the program or library that holds `address` contains `library`. Allocates no memory.
[[gnu::visibility("default")]] bool contains_library(const void* address, GuardedLibrary library);

// Whether the function that holds the return address `frame` is a callback of the HDF5 driver
// `driver_name`. This distinguishes a static HDF5 from the rest of its executable, even without
// symbols. It reads the whole object, so test contains_library() first.
[[gnu::visibility("default")]] bool is_driver_function(const void* frame, const char* driver_name);

bool is_in_shared_library(const void* address);

// Whether the object that holds `address` has the constant `text`. It reads the whole object.
bool contains_constant(const void* address, std::string_view text);

// Whether the return address `caller` was reached, without leaving its shared library, from an
// exported function whose name starts with `prefix`. Allocates no memory.
bool is_called_through(const void* caller, std::string_view prefix);

}  // namespace ldfs::preload
