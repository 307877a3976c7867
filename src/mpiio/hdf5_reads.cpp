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

using preload::GuardedLibrary;

const void* get_object_base(const void* address) {
  Dl_info object{};
  dladdr(address, &object);
  return object.dli_fbase;
}

// The segments of the loaded object that holds `address`, apart from their zero-filled ends.
std::vector<std::string_view> list_segments(const void* address) {
  struct Query {
    uintptr_t address;
    std::vector<std::string_view> segments;
  } query{reinterpret_cast<uintptr_t>(address)};
  const auto visit_object = [](dl_phdr_info* object, size_t /*size*/, void* data) {
    Query& query = *static_cast<Query*>(data);
    query.segments.clear();
    bool has_address = false;
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_R) == 0) continue;
      const uintptr_t begin = object->dlpi_addr + segment.p_vaddr;
      query.segments.emplace_back(reinterpret_cast<const char*>(begin), segment.p_filesz);
      has_address |= query.address - begin < segment.p_filesz;
    }
    return has_address ? 1 : 0;
  };
  if (dl_iterate_phdr(visit_object, &query) == 0) return {};
  return query.segments;
}

// Whether the function that holds `frame` is a callback in the driver's H5FD_class_t, which has the
// driver's name before its callbacks. This distinguishes a static HDF5 from the rest of its
// executable, even without symbols.
bool is_driver_function(void* frame) {
  constexpr size_t kMaxClassWordCount = 48;
  constexpr std::string_view kDriverName{"mpio\0", 5};
  const auto function = reinterpret_cast<uintptr_t>(_Unwind_FindEnclosingFunction(frame));
  if (function == 0) return false;
  const std::vector<std::string_view> segments = list_segments(frame);
  const auto is_driver_name = [&](uintptr_t address) {
    return std::ranges::any_of(segments, [&](std::string_view segment) {
      const uintptr_t offset = address - reinterpret_cast<uintptr_t>(segment.data());
      return offset < segment.size() && segment.substr(offset).starts_with(kDriverName);
    });
  };
  for (const std::string_view segment : segments) {
    const size_t padding = -reinterpret_cast<uintptr_t>(segment.data()) % sizeof(uintptr_t);
    if (segment.size() < padding) continue;
    const std::span words(reinterpret_cast<const uintptr_t*>(segment.data() + padding),
                          (segment.size() - padding) / sizeof(uintptr_t));
    for (size_t index = 0; index < words.size(); ++index) {
      if (words[index] == function &&
          std::ranges::any_of(words.first(index).last(std::min(index, kMaxClassWordCount)),
                              is_driver_name))
        return true;
    }
  }
  return false;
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

bool is_called_by_hdf5() { return has_caller(GuardedLibrary::kParallelHdf5, is_driver_function); }

bool is_called_by_pnetcdf() {
  return has_caller(GuardedLibrary::kPnetcdf, [](void* /*frame*/) { return true; });
}

void fill_with_zeros(const Pattern& memory, int64_t position) {
  memory.visit_ranges(position, memory.get_size() - position, [](int64_t address, size_t length) {
    std::memset(convert_to_pointer(address), 0, length);
  });
}

}  // namespace ldfs::mpiio
