#include "preload/loaded_objects.h"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace ldfs::preload {
namespace {

// Calls `visit` for each loaded object until it returns true.
template <typename Visitor>
void visit_objects(Visitor visit) {
  dl_iterate_phdr([](dl_phdr_info* object, size_t /*size*/,
                     void* data) { return (*static_cast<Visitor*>(data))(*object) ? 1 : 0; },
                  &visit);
}

const char* get_object_name(const void* address) {
  Dl_info object{};
  return address && dladdr(address, &object) != 0 ? object.dli_fname : nullptr;
}

// Returns null after the last object. The visitor itself must not call dlopen().
const char* get_object_name_at(size_t index) {
  const char* name = nullptr;
  visit_objects([&](const dl_phdr_info& object) {
    if (index-- == 0) name = object.dlpi_name;
    return name != nullptr;
  });
  return name;
}

// Searches a loaded library and its dependencies.
void* find_symbol(const char* library_name, const char* symbol) {
  void* const library = library_name ? dlopen(library_name, RTLD_LAZY | RTLD_NOLOAD) : nullptr;
  if (!library) return nullptr;
  void* const address = dlsym(library, symbol);
  dlclose(library);
  return address;
}

void* find_hidden_symbol(const char* library_name, const char* symbol) {
  void* const address = find_symbol(library_name, symbol);
  const char* const own_name = get_object_name(reinterpret_cast<void*>(find_symbol));
  return get_object_name(address) == own_name ? nullptr : address;
}

}  // namespace

void* open_hidden_library(const char* symbol, const void* caller) {
  void* address = dlsym(RTLD_NEXT, symbol);
  // Python loads libraries with RTLD_LOCAL, possibly several copies of one.
  if (!address) address = find_hidden_symbol(get_object_name(caller), symbol);
  // After a tail call, `caller` is in another object than the call.
  for (size_t index = 0; !address; ++index) {
    const char* const name = get_object_name_at(index);
    if (!name) return nullptr;
    address = find_hidden_symbol(name, symbol);
  }
  return dlopen(get_object_name(address), RTLD_LAZY | RTLD_NOLOAD);
}

bool defines_symbol(const void* address, const char* symbol) {
  const char* const name = get_object_name(address);
  return name != nullptr && get_object_name(find_symbol(name, symbol)) == name;
}

bool has_constant(const void* address, std::string_view text) {
  bool is_found = false;
  visit_objects([&](const dl_phdr_info& object) {
    const auto holds_address = [&](const ElfW(Phdr) & segment) {
      const uintptr_t offset = reinterpret_cast<uintptr_t>(address) - object.dlpi_addr;
      return segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz;
    };
    const auto holds_text = [&](const ElfW(Phdr) & segment) {
      return segment.p_type == PT_LOAD && (segment.p_flags & (PF_R | PF_W)) == PF_R &&
             memmem(reinterpret_cast<void*>(object.dlpi_addr + segment.p_vaddr), segment.p_filesz,
                    text.data(), text.size()) != nullptr;
    };
    const std::span segments(object.dlpi_phdr, object.dlpi_phnum);
    if (std::ranges::none_of(segments, holds_address)) return false;
    is_found = std::ranges::any_of(segments, holds_text);
    return true;
  });
  return is_found;
}

}  // namespace ldfs::preload
