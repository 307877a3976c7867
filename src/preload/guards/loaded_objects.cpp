#include "preload/guards/loaded_objects.h"

#include <dlfcn.h>
#include <link.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>

#include "preload/mount_lookup.h"

namespace ldfs::preload {
namespace {

// Calls `visit` for each loaded object until it returns true.
template <typename Visitor>
void visit_objects(Visitor visit) {
  dl_iterate_phdr([](dl_phdr_info* object, size_t /*size*/,
                     void* data) { return (*static_cast<Visitor*>(data))(*object) ? 1 : 0; },
                  &visit);
}

std::span<const ElfW(Phdr)> get_segments(const dl_phdr_info& object) {
  return {object.dlpi_phdr, object.dlpi_phnum};
}

// Horspool's search. In a program with AddressSanitizer, memmem() would report the padding between
// the constants as an overflow.
[[gnu::no_sanitize_address]] bool contains_marker(const unsigned char* bytes, size_t size,
                                                  std::string_view marker) {
  const size_t length = marker.size();
  std::array<uint8_t, 256> shifts;
  shifts.fill(length);
  for (size_t index = 0; index + 1 < length; ++index)
    shifts[static_cast<unsigned char>(marker[index])] = length - 1 - index;
  for (size_t offset = 0; offset + length <= size; offset += shifts[bytes[offset + length - 1]]) {
    size_t count = 0;
    while (count < length && static_cast<char>(bytes[offset + count]) == marker[count]) ++count;
    if (count == length) return true;
  }
  return false;
}

bool has_marker(const dl_phdr_info& object, std::string_view marker) {
  return std::ranges::any_of(get_segments(object), [&](const ElfW(Phdr) & segment) {
    return segment.p_type == PT_LOAD && (segment.p_flags & (PF_R | PF_W)) == PF_R &&
           contains_marker(reinterpret_cast<unsigned char*>(object.dlpi_addr + segment.p_vaddr),
                           segment.p_filesz, marker);
  });
}

// Returns no bytes unless the segment is loaded and readable.
std::span<const unsigned char> get_bytes(const dl_phdr_info& object, const ElfW(Phdr) & segment) {
  if (segment.p_type != PT_LOAD || (segment.p_flags & PF_R) == 0) return {};
  return {reinterpret_cast<unsigned char*>(object.dlpi_addr + segment.p_vaddr), segment.p_filesz};
}

// An H5FD_class_t has the driver's name before its callbacks.
[[gnu::no_sanitize_address]] bool has_driver_callback(const dl_phdr_info& object,
                                                      const char* driver_name, uintptr_t function) {
  constexpr size_t kMaxClassWordCount = 48;
  const std::string_view name(driver_name, std::strlen(driver_name) + 1);
  const auto is_driver_name = [&](uintptr_t address) {
    return std::ranges::any_of(get_segments(object), [&](const ElfW(Phdr) & segment) {
      const std::span bytes = get_bytes(object, segment);
      const uintptr_t offset = address - reinterpret_cast<uintptr_t>(bytes.data());
      return offset < bytes.size() &&
             contains_marker(&bytes[offset], std::min(name.size(), bytes.size() - offset), name);
    });
  };
  for (const ElfW(Phdr) & segment : get_segments(object)) {
    const std::span bytes = get_bytes(object, segment);
    const size_t padding = -reinterpret_cast<uintptr_t>(bytes.data()) % sizeof(uintptr_t);
    if (bytes.size() <= padding) continue;
    const auto* const words = reinterpret_cast<const uintptr_t*>(&bytes[padding]);
    for (size_t index = 0; index < (bytes.size() - padding) / sizeof(uintptr_t); ++index) {
      if (words[index] != function) continue;
      for (size_t distance = 1; distance <= std::min(index, kMaxClassWordCount); ++distance) {
        if (is_driver_name(words[index - distance])) return true;
      }
    }
  }
  return false;
}

// Recorded at startup, because in an outage a page of a program on a mount can raise SIGBUS.
struct Program {
  dl_phdr_info object{};
  uintptr_t begin = UINTPTR_MAX;
  uintptr_t end = 0;
  pid_t process_id = 0;
  std::optional<std::array<bool, kLibrarySignatures.size()>> has_markers;  // Set only on a mount.
};
constinit Program program;
constinit std::atomic<bool> is_program_recorded = false;

// struct dl_find_object of glibc 2.35, which older headers lack.
struct FoundObject {
  uint64_t flags;
  const ElfW(Ehdr) * map_start;
  const void* map_end;
  link_map* map;
  std::array<uint64_t, 12> other_fields;
};
constinit std::atomic<int (*)(const void*, FoundObject*)> find_object_without_lock = nullptr;

[[gnu::constructor]] void record_program() {
  const int error_number = errno;
  find_object_without_lock =
      reinterpret_cast<int (*)(const void*, FoundObject*)>(dlsym(RTLD_NEXT, "_dl_find_object"));
  dlerror();
  visit_objects([](const dl_phdr_info& object) {
    program.object = object;
    return true;
  });
  for (const ElfW(Phdr) & segment : get_segments(program.object)) {
    if (segment.p_type != PT_LOAD) continue;
    const uintptr_t begin = program.object.dlpi_addr + segment.p_vaddr;
    program.begin = std::min(program.begin, begin);
    program.end = std::max(program.end, begin + segment.p_memsz);
  }
  if (is_program_on_mount()) {
    program.has_markers = std::array<bool, kLibrarySignatures.size()>{};
    std::ranges::transform(
        kLibrarySignatures, program.has_markers->begin(),
        [](const LibrarySignature& library) { return has_marker(program.object, library.marker); });
  }
  program.process_id = getpid();
  is_program_recorded = true;
  errno = error_number;
}

bool is_in_program(const void* address) {
  return is_program_recorded &&
         reinterpret_cast<uintptr_t>(address) - program.begin < program.end - program.begin;
}

// Replaces dlinfo() before glibc 2.36. In those releases, the private part of a link_map has these
// fields at an offset that varies, and that the program's own link_map shows.
bool read_private_headers(const link_map* map, dl_phdr_info& object) {
  struct HeaderFields {
    const ElfW(Phdr) * headers;
    ElfW(Addr) entry_point;
    ElfW(Half) header_count;
  };
  constexpr size_t kMaxOffset = 100 * sizeof(void*);  // Each such link_map is longer.
  Dl_info found;
  void* program_map = nullptr;
  if (dladdr1(reinterpret_cast<void*>(program.begin), &found, &program_map, RTLD_DL_LINKMAP) == 0)
    return false;
  for (size_t offset = sizeof(link_map); offset <= kMaxOffset; offset += sizeof(void*)) {
    HeaderFields fields;
    std::memcpy(&fields, static_cast<const char*>(program_map) + offset, sizeof(fields));
    if (fields.headers != program.object.dlpi_phdr ||
        fields.header_count != program.object.dlpi_phnum)
      continue;
    std::memcpy(&fields, reinterpret_cast<const char*>(map) + offset, sizeof(fields));
    object.dlpi_phdr = fields.headers;
    object.dlpi_phnum = fields.header_count;
    return true;
  }
  return false;
}

// Finds a shared library without dl_iterate_phdr(), if that is possible and necessary. The result
// has no segments if `address` is known to be in no library.
std::optional<dl_phdr_info> find_library(const void* address) {
  const bool is_forked_child = is_program_recorded && getpid() != program.process_id;
  const ElfW(Ehdr)* header = nullptr;
  link_map* map = nullptr;
  if (auto* const find = find_object_without_lock.load()) {
    FoundObject found;
    if (find(address, &found) != 0) return dl_phdr_info{.dlpi_name = ""};
    header = found.map_start;
    map = found.map;
  } else {
    // fork() resets the lock of dladdr1(). Other processes avoid it, as dlopen() holds it for long.
    Dl_info found;
    if (!is_forked_child ||
        dladdr1(address, &found, reinterpret_cast<void**>(&map), RTLD_DL_LINKMAP) == 0) {
      return std::nullopt;
    }
    header = static_cast<ElfW(Ehdr)*>(found.dli_fbase);
  }
  dl_phdr_info object{.dlpi_addr = map->l_addr, .dlpi_name = map->l_name};
  if (std::memcmp(header->e_ident, ELFMAG, SELFMAG) == 0 && header->e_phoff == sizeof(*header)) {
    object.dlpi_phdr = reinterpret_cast<const ElfW(Phdr)*>(header + 1);
    object.dlpi_phnum = header->e_phnum;
    return object;
  }
  // patchelf can move the program headers elsewhere. dlinfo() clears the program's dlerror().
  if (!is_forked_child) return std::nullopt;
  constexpr int kGetProgramHeaders = 11;  // RTLD_DI_PHDR of glibc 2.36.
  const int header_count = dlinfo(map, kGetProgramHeaders, static_cast<void*>(&object.dlpi_phdr));
  dlerror();
  object.dlpi_phnum = header_count;
  return header_count > 0 || read_private_headers(map, object) ? std::optional(object)
                                                               : std::nullopt;
}

bool holds_address(const dl_phdr_info& object, const void* address) {
  const uintptr_t offset = reinterpret_cast<uintptr_t>(address) - object.dlpi_addr;
  return std::ranges::any_of(get_segments(object), [&](const ElfW(Phdr) & segment) {
    return segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz;
  });
}

// Avoids dl_iterate_phdr() if it can, because fork() does not reset that function's lock.
std::optional<dl_phdr_info> find_object(const void* address) {
  if (is_in_program(address)) return program.object;
  if (const std::optional<dl_phdr_info> library = find_library(address)) return library;
  std::optional<dl_phdr_info> result;
  visit_objects([&](const dl_phdr_info& object) {
    if (holds_address(object, address)) result = object;
    return result.has_value();
  });
  return result;
}

// Whether an object holds `address` and satisfies `predicate`.
bool test_object(const void* address, const auto& predicate) {
  const std::optional<dl_phdr_info> object = find_object(address);
  return object && predicate(*object);
}

// Returns the table that the dynamic section has under `tag`, or null.
template <typename Entry>
const Entry* find_dynamic_table(const dl_phdr_info& object, int64_t tag) {
  for (const ElfW(Phdr) & segment : get_segments(object)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (const auto* entry = reinterpret_cast<ElfW(Dyn)*>(object.dlpi_addr + segment.p_vaddr);
         entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag != tag) continue;
      ElfW(Addr) address = entry->d_un.d_ptr;
      // The loader does not relocate a read-only dynamic section.
      if (address < object.dlpi_addr) address += object.dlpi_addr;
      return reinterpret_cast<const Entry*>(address);
    }
  }
  return nullptr;
}

// Only the hash tables record the size of the symbol table.
size_t count_dynamic_symbols(const dl_phdr_info& object) {
  if (const auto* const table = find_dynamic_table<Elf_Symndx>(object, DT_HASH)) return table[1];
  struct GnuHashHeader {
    uint32_t bucket_count;
    uint32_t first_hashed_index;
    uint32_t filter_word_count;
    uint32_t filter_shift;
  };
  const auto* const header = find_dynamic_table<GnuHashHeader>(object, DT_GNU_HASH);
  if (!header || header->bucket_count == 0) return 0;
  const auto* const filter = reinterpret_cast<const ElfW(Addr)*>(header + 1);
  const auto* const buckets = reinterpret_cast<const uint32_t*>(filter + header->filter_word_count);
  const uint32_t* const chains = buckets + header->bucket_count;
  size_t index = *std::max_element(buckets, chains);
  if (index < header->first_hashed_index) return header->first_hashed_index;
  // The lowest bit marks the last entry of a chain.
  while ((chains[index - header->first_hashed_index] & 1U) == 0) ++index;
  return index + 1;
}

std::span<const ElfW(Sym)> get_dynamic_symbols(const dl_phdr_info& object) {
  return {find_dynamic_table<ElfW(Sym)>(object, DT_SYMTAB), count_dynamic_symbols(object)};
}

const ElfW(Sym) * find_dynamic_symbol(const dl_phdr_info& object, const char* symbol) {
  const char* const names = find_dynamic_table<char>(object, DT_STRTAB);
  for (const ElfW(Sym) & entry : get_dynamic_symbols(object)) {
    if (std::strcmp(names + entry.st_name, symbol) == 0) return &entry;
  }
  return nullptr;
}

// Whether `object` is a shared library none of whose dynamic symbols starts with `prefix`.
bool lacks_symbol_prefix(const dl_phdr_info& object, std::string_view prefix) {
  if (object.dlpi_name[0] == '\0') return false;
  const char* const names = find_dynamic_table<char>(object, DT_STRTAB);
  const std::span symbols = get_dynamic_symbols(object);
  // The count is unknown for a library that exports nothing.
  return symbols.size() > 1 && std::ranges::none_of(symbols, [&](const ElfW(Sym) & entry) {
           return std::strncmp(names + entry.st_name, prefix.begin(), prefix.size()) == 0;
         });
}

// Whether a library holds `address` and exports `symbol`. Unlike dlopen(), it allocates no memory.
bool defines_symbol(const void* address, const char* symbol) {
  return test_object(address, [&](const dl_phdr_info& object) {
    if (object.dlpi_name[0] == '\0') return false;
    const ElfW(Sym)* const entry = find_dynamic_symbol(object, symbol);
    return entry && entry->st_shndx != SHN_UNDEF;
  });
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

// Distinguishes an object from one that is loaded at its address after dlclose(). It is even.
uint64_t hash_object(const dl_phdr_info& object) {
  uint64_t hash = object.dlpi_addr;
  const auto add_value = [&](uint64_t value) { hash = (hash ^ value) * 0x100000001b3U; };
  for (const unsigned char character : std::string_view(object.dlpi_name)) add_value(character);
  for (const ElfW(Phdr) & segment : get_segments(object)) add_value(segment.p_filesz);
  return hash << 1U;
}

// For each GuardedLibrary, the hashes of searched objects, plus 1 if they contain it. A search
// takes milliseconds, and healthy programs get EACCES often.
constinit std::array<std::array<std::atomic<uint64_t>, 31>, kLibrarySignatures.size()>
    search_results{};

// Calls `visit` for each return address, from the innermost, until it returns true. backtrace()
// would load libgcc_s, which allocates memory.
template <typename Visitor>
void visit_frames(Visitor visit) {
  _Unwind_Backtrace(
      [](_Unwind_Context* context, void* data) {
        const void* const frame = reinterpret_cast<void*>(_Unwind_GetIP(context));
        return (*static_cast<Visitor*>(data))(frame) ? _URC_END_OF_STACK : _URC_NO_REASON;
      },
      &visit);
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

const void* skip_interposers(const char* function, const void* caller) {
  if (!defines_symbol(caller, function)) return caller;
  visit_frames([&](const void* frame) {
    if (defines_symbol(frame, function)) return false;
    caller = frame;
    return true;
  });
  return caller;
}

bool imports_symbol(const void* address, const char* symbol) {
  return test_object(address, [&](const dl_phdr_info& object) {
    const ElfW(Sym)* const entry = find_dynamic_symbol(object, symbol);
    return entry && entry->st_shndx == SHN_UNDEF;
  });
}

bool contains_library(const void* address, GuardedLibrary library) {
  const auto index = static_cast<size_t>(library);
  if (is_in_program(address) && program.has_markers) return (*program.has_markers)[index];
  // The loader has read the symbols, but in an outage the constants can raise SIGBUS.
  return test_object(address, [&](const dl_phdr_info& object) {
    const uint64_t hash = hash_object(object);
    std::atomic<uint64_t>& entry = search_results[index][hash % search_results[index].size()];
    if (const uint64_t result = entry ^ hash; result <= 1) return result == 1;
    const auto& [marker, import_prefix] = kLibrarySignatures[index];
    const bool is_found = !lacks_symbol_prefix(object, import_prefix) && has_marker(object, marker);
    entry = hash + (is_found ? 1 : 0);
    return is_found;
  });
}

bool is_in_shared_library(const void* address) {
  return is_program_recorded && !is_in_program(address);
}

bool contains_constant(const void* address, std::string_view text) {
  return test_object(address, [&](const dl_phdr_info& object) { return has_marker(object, text); });
}

bool is_called_through(const void* caller, std::string_view prefix) {
  if (!is_in_shared_library(caller)) return false;
  const std::optional<dl_phdr_info> library = find_object(caller);
  if (!library) return false;
  const auto is_active = [&](const ElfW(Sym) & function) {
    bool has_reached_caller = false;
    bool is_found = false;
    visit_frames([&](const void* frame) {
      has_reached_caller = has_reached_caller || frame == caller;
      if (!has_reached_caller) return false;
      const uintptr_t offset = reinterpret_cast<uintptr_t>(frame) - library->dlpi_addr;
      is_found = offset - function.st_value < function.st_size;
      return is_found || !holds_address(*library, frame);
    });
    return is_found;
  };
  const char* const names = find_dynamic_table<char>(*library, DT_STRTAB);
  return std::ranges::any_of(get_dynamic_symbols(*library), [&](const ElfW(Sym) & entry) {
    return std::string_view(names + entry.st_name).starts_with(prefix) && is_active(entry);
  });
}

bool is_driver_function(const void* frame, const char* driver_name) {
  const auto function =
      reinterpret_cast<uintptr_t>(_Unwind_FindEnclosingFunction(const_cast<void*>(frame)));
  return function != 0 && test_object(frame, [&](const dl_phdr_info& object) {
           return has_driver_callback(object, driver_name, function);
         });
}

}  // namespace ldfs::preload
