#include "preload/guards/symbol_table.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <span>

namespace ldfs::preload {
namespace {

using FileBytes = std::span<const char>;

// Returns no entries unless `file` has all of them.
template <typename Entry>
std::span<const Entry> get_table(FileBytes file, uint64_t offset, uint64_t count) {
  if (offset > file.size() || offset % alignof(Entry) != 0 ||
      count > (file.size() - offset) / sizeof(Entry)) {
    return {};
  }
  return {reinterpret_cast<const Entry*>(file.data() + offset), count};
}

// Returns nothing if `file` is not `program`, as when that was an argument of ld.so.
std::span<const ElfW(Shdr)> get_sections(FileBytes file, const dl_phdr_info& program) {
  const std::span header = get_table<ElfW(Ehdr)>(file, 0, 1);
  if (header.empty()) return {};
  const std::span segments = get_table<ElfW(Phdr)>(file, header[0].e_phoff, header[0].e_phnum);
  if (segments.size() != program.dlpi_phnum ||
      std::memcmp(segments.data(), program.dlpi_phdr, segments.size_bytes()) != 0) {
    return {};
  }
  return get_table<ElfW(Shdr)>(file, header[0].e_shoff, header[0].e_shnum);
}

bool has_global_function(FileBytes file, const dl_phdr_info& program, uintptr_t offset,
                         std::string_view excluded_prefix) {
  const std::span sections = get_sections(file, program);
  const auto table = std::ranges::find(sections, SHT_SYMTAB, &ElfW(Shdr)::sh_type);
  if (table == sections.end() || table->sh_link >= sections.size()) return false;
  const ElfW(Shdr)& name_section = sections[table->sh_link];
  const std::span names = get_table<char>(file, name_section.sh_offset, name_section.sh_size);
  if (names.empty() || names.back() != '\0') return false;
  bool is_found = false;
  for (const ElfW(Sym) & symbol :
       get_table<ElfW(Sym)>(file, table->sh_offset, table->sh_size / sizeof(ElfW(Sym)))) {
    if (ELF64_ST_TYPE(symbol.st_info) != STT_FUNC || offset - symbol.st_value >= symbol.st_size ||
        symbol.st_name >= names.size()) {
      continue;
    }
    // A function can have several names.
    const std::string_view name = &names[symbol.st_name];
    if (name.starts_with(excluded_prefix)) return false;
    is_found |= ELF64_ST_BIND(symbol.st_info) != STB_LOCAL || name == "MAIN__";
  }
  return is_found;
}

}  // namespace

// It uses raw system calls, because this library's wrappers would enter the guards again.
bool is_in_global_function(const dl_phdr_info& program, const void* caller,
                           std::string_view excluded_prefix) {
  const int saved_errno = errno;
  bool is_found = false;
  const auto descriptor =
      static_cast<int>(syscall(SYS_openat, AT_FDCWD, "/proc/self/exe", O_RDONLY | O_CLOEXEC));
  if (descriptor >= 0) {
    const auto size = static_cast<size_t>(syscall(SYS_lseek, descriptor, 0, SEEK_END));
    const long address = syscall(SYS_mmap, nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
    syscall(SYS_close, descriptor);
    if (address != -1) {
      // The call instruction precedes the return address.
      const uintptr_t offset = reinterpret_cast<uintptr_t>(caller) - 1 - program.dlpi_addr;
      is_found = has_global_function({reinterpret_cast<const char*>(address), size}, program,
                                     offset, excluded_prefix);
      syscall(SYS_munmap, address, size);
    }
  }
  errno = saved_errno;
  return is_found;
}

}  // namespace ldfs::preload
