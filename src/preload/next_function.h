#pragma once

#include <dlfcn.h>

#include <atomic>

namespace ldfs::preload {

// Returns the definition of `name` that the function `kInterposer` hides.
template <auto kInterposer>
auto get_next_function(const char* name) {
  static constinit std::atomic<void*> address = nullptr;
  if (!address) address = dlsym(RTLD_NEXT, name);
  return reinterpret_cast<decltype(kInterposer)>(address.load());
}

}  // namespace ldfs::preload
