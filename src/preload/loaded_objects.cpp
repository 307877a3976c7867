#include "preload/loaded_objects.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>

#include <algorithm>
#include <array>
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

void* find_symbol_beside(const void* address, const char* symbol) {
  const char* const name = get_object_name(address);
  void* const symbol_address = find_symbol(name, symbol);
  return get_object_name(symbol_address) == name ? symbol_address : nullptr;
}

bool defines_symbol(const void* address, const char* symbol) {
  return find_symbol_beside(address, symbol) != nullptr;
}

const void* skip_interposers(const char* function, const void* caller) {
  if (!defines_symbol(caller, function)) return caller;
  std::array<void*, 16> frames{};
  backtrace(frames.data(), frames.size());
  for (const void* frame : frames) {
    if (!defines_symbol(frame, function)) return frame;
  }
  return caller;
}

bool is_interposed(const char* function) {
  return get_object_name(dlsym(RTLD_DEFAULT, function)) !=
         get_object_name(reinterpret_cast<void*>(find_symbol));
}

bool imports_symbol(const void* address, const char* symbol) {
  Dl_info object{};
  link_map* map = nullptr;
  if (dladdr1(address, &object, reinterpret_cast<void**>(&map), RTLD_DL_LINKMAP) == 0) return false;
  ElfW(Addr) names_address = 0;
  size_t names_size = 0;
  for (const ElfW(Dyn)* entry = map->l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) names_address = entry->d_un.d_ptr;
    if (entry->d_tag == DT_STRSZ) names_size = entry->d_un.d_val;
  }
  // The loader does not relocate a read-only dynamic section.
  if (names_address < map->l_addr) names_address += map->l_addr;
  return memmem(reinterpret_cast<void*>(names_address), names_size, symbol,
                std::strlen(symbol) + 1) != nullptr &&
         !defines_symbol(address, symbol);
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
