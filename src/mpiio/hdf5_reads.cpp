#include "mpiio/hdf5_reads.h"

#include <dlfcn.h>
#include <execinfo.h>

#include <array>
#include <cstring>

#include "mpiio/access.h"
#include "preload/loaded_objects.h"

namespace ldfs::mpiio {
namespace {

// The error messages of HDF5's MPI-IO driver contain the name of its source file.
constexpr std::string_view kDriverMarker = "H5FDmpio.c";

const void* get_object_base(const void* address) {
  Dl_info object{};
  dladdr(address, &object);
  return object.dli_fbase;
}

}  // namespace

bool is_called_by_hdf5() {
  std::array<void*, 32> frames{};
  const int frame_count = backtrace(frames.data(), frames.size());
  const void* const own_base = get_object_base(kDriverMarker.data());  // It has the marker too.
  const void* previous_base = nullptr;
  for (const void* frame : std::span(frames).first(frame_count)) {
    const void* const base = get_object_base(frame);
    if (base == own_base || std::exchange(previous_base, base) == base) continue;
    if (preload::has_constant(frame, kDriverMarker)) return true;
  }
  return false;
}

void fill_with_zeros(const Pattern& memory, int64_t position) {
  memory.visit_ranges(position, memory.get_size() - position, [](int64_t address, size_t length) {
    std::memset(convert_to_pointer(address), 0, length);
  });
}

}  // namespace ldfs::mpiio
