// The libc functions that Fortran runtimes call with a file name. INQUIRE takes any failure for an
// absent file. flang deletes the file after a failed open(), and ignores a failed unlink().
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdarg>

#include "preload/fortran_guard.h"
#include "preload/loaded_objects.h"
#include "preload/mount_lookup.h"

namespace ldfs::preload {
namespace {

// Allocators and signal handlers may call these, but not dlsym(). Each is null until the library
// has been initialized, or if libc lacks it.
std::atomic<int (*)(const char*, int)> next_access = nullptr;
std::atomic<int (*)(const char*, int, ...)> next_open = nullptr;
std::atomic<int (*)(const char*)> next_unlink = nullptr;
std::atomic<int (*)(const char*, void*)> next_stat = nullptr;
std::atomic<int (*)(int, const char*, void*)> next_versioned_stat = nullptr;
std::atomic<bool> has_preceding_interposer = false;

[[gnu::constructor]] void resolve_lookup_functions() {
  const auto resolve_function = []<typename Function>(std::atomic<Function>& next,
                                                      const char* name) {
    next = reinterpret_cast<Function>(dlsym(RTLD_NEXT, name));
    if (is_interposed(name)) has_preceding_interposer = true;
  };
  resolve_function(next_access, "access");
  resolve_function(next_open, "open");
  resolve_function(next_unlink, "unlink");
  resolve_function(next_stat, "stat");
  resolve_function(next_versioned_stat, "__xstat");
  dlerror();
}

int run_lookup(const char* name, const void* caller, const char* path, const auto& call) {
  for (int attempt_count = 1;; ++attempt_count) {
    const auto result = static_cast<int>(call());
    if (result >= 0 || is_path_error(errno)) return result;
    // The other checks allocate memory and need a large stack, so only Fortran runtimes get them.
    if (!has_preceding_interposer && !is_fortran_code(caller)) return result;
    if (!check_fortran_lookup(name, path, caller, attempt_count)) return result;
  }
}

template <typename Function>
int run_stat(const char* name, Function next, const void* caller, const char* path, void* status,
             auto... version) {
  return run_lookup(name, caller, path, [&] {
    return next ? next(version..., path, status)
                : syscall(SYS_newfstatat, AT_FDCWD, path, status, 0);
  });
}

}  // namespace
}  // namespace ldfs::preload

using ldfs::preload::run_stat;

#pragma GCC visibility push(default)
extern "C" {

// These have other names here, as fstat() has in interposers.cpp.
int check_path_access(const char* path, int mode) asm("access");
int open_path(const char* path, int flags, ...) asm("open");
int unlink_path(const char* path) asm("unlink");
int query_path_status(const char* path, void* status) asm("stat");
int query_versioned_path_status(int version, const char* path, void* status) asm("__xstat");

int check_path_access(const char* path, int mode) {
  const auto next = ldfs::preload::next_access.load();
  return ldfs::preload::run_lookup("access", __builtin_return_address(0), path, [&] {
    return next ? next(path, mode) : syscall(SYS_faccessat, AT_FDCWD, path, mode);
  });
}

int open_path(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const auto next = ldfs::preload::next_open.load();
  return ldfs::preload::run_lookup("open", __builtin_return_address(0), path, [&] {
    return next ? next(path, flags, mode) : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  });
}

int unlink_path(const char* path) {
  const auto next = ldfs::preload::next_unlink.load();
  return ldfs::preload::run_lookup("unlink", __builtin_return_address(0), path, [&] {
    return next ? next(path) : syscall(SYS_unlinkat, AT_FDCWD, path, 0);
  });
}

int query_path_status(const char* path, void* status) {
  return run_stat("stat", ldfs::preload::next_stat.load(), __builtin_return_address(0), path,
                  status);
}

int query_versioned_path_status(int version, const char* path, void* status) {
  return run_stat("__xstat", ldfs::preload::next_versioned_stat.load(), __builtin_return_address(0),
                  path, status, version);
}

[[gnu::alias("open")]] int open_path64(const char* path, int flags, ...) asm("open64");
[[gnu::alias("stat")]] int query_path_status64(const char* path, void* status) asm("stat64");
[[gnu::alias("__xstat")]] int query_versioned_path_status64(int version, const char* path,
                                                            void* status) asm("__xstat64");

}  // extern "C"
#pragma GCC visibility pop
