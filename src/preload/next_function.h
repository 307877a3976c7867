#pragma once

#include <dlfcn.h>

#include <atomic>

#include "preload/guards/loaded_objects.h"

namespace ldfs::preload {

// Returns the definition of `name` that the function `kInterposer` hides. For a function with
// several versions, pass `version`, because dlsym() returns the oldest before glibc 2.36.
template <auto kInterposer>
auto get_next_function(const char* name, const char* version = nullptr) {
  static constinit std::atomic<void*> address = nullptr;
  if (!address && version) address = dlvsym(RTLD_NEXT, name, version);
  if (!address) address = dlsym(RTLD_NEXT, name);
  // Before glibc 2.34, the aio functions are in librt, which may have been loaded with RTLD_LOCAL.
  if (!address) address = dlsym(open_hidden_library(name, nullptr), name);
  return reinterpret_cast<decltype(kInterposer)>(address.load());
}

}  // namespace ldfs::preload
