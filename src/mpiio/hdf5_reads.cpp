#include "mpiio/hdf5_reads.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>
#include <unwind.h>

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

#ifdef __x86_64__
// Whether `address` is that of a constant string of a loaded object that ends with kDriverMarker.
bool is_marker_address(uintptr_t address) {
  const auto check_object = [](dl_phdr_info* object, size_t /*size*/, void* text) {
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const uintptr_t offset =
          reinterpret_cast<uintptr_t>(text) - object->dlpi_addr - segment.p_vaddr;
      if (segment.p_type != PT_LOAD || (segment.p_flags & (PF_R | PF_W)) != PF_R ||
          offset >= segment.p_filesz)
        continue;
      const auto* const characters = static_cast<const char*>(text);
      const std::string_view constant(characters, strnlen(characters, segment.p_filesz - offset));
      return constant.ends_with(kDriverMarker) ? 1 : -1;
    }
    return 0;
  };
  return dl_iterate_phdr(check_object, reinterpret_cast<void*>(address)) == 1;
}

// Whether the function that holds `frame` has the marker's address as a RIP-relative or absolute
// operand. This distinguishes a static HDF5 from the rest of its executable, even without symbols.
bool is_driver_function(void* frame) {
  auto* const function = static_cast<char*>(_Unwind_FindEnclosingFunction(frame));
  if (!function) return false;
  int32_t operand = 0;
  for (char* end = function + sizeof(operand); _Unwind_FindEnclosingFunction(end) == function;
       ++end) {
    std::memcpy(&operand, end - sizeof(operand), sizeof(operand));
    if (is_marker_address(reinterpret_cast<uintptr_t>(end) + operand) || is_marker_address(operand))
      return true;
  }
  return false;
}
#else
bool is_driver_function(void* /*frame*/) { return true; }
#endif

}  // namespace

bool is_called_by_hdf5() {
  std::array<void*, 32> frames{};
  const int frame_count = backtrace(frames.data(), frames.size());
  const void* const own_base = get_object_base(kDriverMarker.data());  // It has the marker too.
  const void* previous_base = nullptr;
  bool has_marker = false;
  for (void* frame : std::span(frames).first(frame_count)) {
    const void* const base = get_object_base(frame);
    if (base == own_base) continue;
    if (std::exchange(previous_base, base) != base)
      has_marker = preload::has_constant(frame, kDriverMarker);
    if (has_marker && is_driver_function(frame)) return true;
  }
  return false;
}

void fill_with_zeros(const Pattern& memory, int64_t position) {
  memory.visit_ranges(position, memory.get_size() - position, [](int64_t address, size_t length) {
    std::memset(convert_to_pointer(address), 0, length);
  });
}

}  // namespace ldfs::mpiio
