#include "mpiio/hdf5_reads.h"

#include <dlfcn.h>
#include <execinfo.h>

#include <array>
#include <cstring>

#include "mpiio/access.h"
#include "preload/guards/loaded_objects.h"

namespace ldfs::mpiio {
namespace {

using preload::GuardedLibrary;

const void* get_object_base(const void* address) {
  Dl_info object{};
  dladdr(address, &object);
  return object.dli_fbase;
}

// Whether the stack has a frame that passes `is_match`, in an object that contains `library`.
bool has_caller(GuardedLibrary library, bool (*is_match)(void* frame)) {
  std::array<void*, 32> frames{};
  const int frame_count = backtrace(frames.data(), frames.size());
  // The preload library has the markers of all libraries.
  const void* const preload_base =
      get_object_base(reinterpret_cast<void*>(preload::contains_library));
  const void* previous_base = nullptr;
  bool has_marker = false;
  for (void* frame : std::span(frames).first(frame_count)) {
    const void* const base = get_object_base(frame);
    if (base == preload_base) continue;
    if (std::exchange(previous_base, base) != base)
      has_marker = preload::contains_library(frame, library);
    if (has_marker && is_match(frame)) return true;
  }
  return false;
}

}  // namespace

bool is_called_by_hdf5() {
  return has_caller(GuardedLibrary::kHdf5,
                    [](void* frame) { return preload::is_driver_function(frame, "mpio"); });
}

bool is_called_by_pnetcdf() {
  return has_caller(GuardedLibrary::kPnetcdf, [](void* /*frame*/) { return true; });
}

void fill_with_zeros(const Pattern& memory, int64_t position) {
  memory.visit_ranges(position, memory.get_size() - position, [](int64_t address, size_t length) {
    std::memset(convert_to_pointer(address), 0, length);
  });
}

}  // namespace ldfs::mpiio
