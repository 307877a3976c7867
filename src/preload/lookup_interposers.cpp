// The libc functions with which Fortran runtimes, PnetCDF and HDF5 look up and open a file. INQUIRE
// and ncmpi_create() take any failure for an absent file. flang deletes the file if open() or
// lseek() fails in OPEN, and ignores a failed unlink(). HDF5 reads a virtual dataset's source as
// fill values if any call fails in its open.
#include "preload/lookup_interposers.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstring>
#include <string_view>
#include <utility>

#include "preload/announced_open.h"
#include "preload/guards/fortran_guard.h"
#include "preload/guards/hdf5_guard.h"
#include "preload/guards/loaded_objects.h"
#include "preload/guards/mpi_io_guard.h"
#include "preload/mount_lookup.h"
#include "preload/path_errors.h"

namespace ldfs::preload {
namespace {

// Another library may wrap only one name of a function.
constexpr auto kFunctionNames = std::to_array<std::string_view>(
    {"access", "unlink", "open", "open64", "stat", "stat64", "lstat", "lstat64", "__xstat",
     "__xstat64", "__lxstat", "__lxstat64", "lseek", "lseek64", "flock", "truncate", "truncate64",
     "remove"});

// Allocators and signal handlers may call these, but not dlsym(). Each is null until the library
// has been initialized, or if libc lacks it.
constinit std::array<std::atomic<void*>, kFunctionNames.size()> next_functions{};

[[gnu::constructor]] void resolve_lookup_functions() {
  for (size_t index = 0; index < kFunctionNames.size(); ++index)
    next_functions[index] = dlsym(RTLD_NEXT, kFunctionNames[index].begin());
  dlerror();
}

class LookupFunction {
 public:
  consteval explicit LookupFunction(const char* name)
      : name_(name),
        next_(
            &next_functions.at(std::ranges::find(kFunctionNames, name) - kFunctionNames.begin())) {}

  const char* get_name() const { return name_; }
  template <typename Signature>
  Signature* get_next() const {
    return reinterpret_cast<Signature*>(next_->load());
  }

 private:
  const char* name_;
  const std::atomic<void*>* next_;
};

struct LookupCall {
  LookupFunction function;
  const void* caller;
  const char* path;
  std::optional<int> open_flags;
  bool is_used_by_fortran = true;
  bool is_used_by_pnetcdf = false;
  bool is_used_by_hdf5 = false;
};

// After a failed test for the file's existence, ncmpi_create() would keep its old contents with
// NC_CLOBBER, and overwrite it with NC_NOCLOBBER. So the open() that follows gets the test's error.
struct FailedExistenceTest {
  size_t path_hash = 0;
  int error_number = 0;
  size_t path_length = 0;
};

// With another TLS model, an access could allocate memory.
[[gnu::tls_model("initial-exec")]] constinit thread_local FailedExistenceTest failed_test;
[[gnu::tls_model("initial-exec")]] constinit thread_local FailedExistenceTest failed_stat;

size_t hash_path(std::string_view path) {
  size_t hash = 0;
  for (const unsigned char character : path) hash = (hash * 257) + character;
  return hash;
}

// Returns the error of the failed existence test of `path` once, and otherwise 0.
int take_test_error(const char* path, FailedExistenceTest& test = failed_test) {
  if (test.error_number == 0 || !path || test.path_hash != hash_path(path)) return 0;
  return std::exchange(test.error_number, 0);
}

// Returns whether to repeat the call.
bool handle_failure(const LookupCall& call, int error_number, int attempt_count) {
  const void* const caller = skip_interposers(call.function.get_name(), call.caller);
  const bool is_fortran =
      call.is_used_by_fortran && is_fortran_lookup(caller, call.open_flags, error_number);
  const bool is_pnetcdf =
      call.is_used_by_pnetcdf && contains_library(caller, GuardedLibrary::kPnetcdf);
  const bool is_hdf5 = call.is_used_by_hdf5 && is_hdf5_lookup(caller, error_number);
  // is_mount_failure() allocates memory and needs a large stack, so other callers must not reach
  // it.
  if (!(is_fortran || is_pnetcdf || is_hdf5) || !is_mount_failure(call.path, error_number))
    return false;
  if (is_pnetcdf) failed_test = {hash_path(call.path), error_number};
  if (!is_fortran && !is_hdf5) return false;
  exit_unless_repeatable(is_hdf5 ? "HDF5" : "Fortran", call.function.get_name(), call.path,
                         error_number, attempt_count);
  return true;
}

int run_lookup(const LookupCall& call, const auto& run_attempt) {
  for (int attempt_count = 1;; ++attempt_count) {
    if (call.is_used_by_pnetcdf) take_test_error(call.path);
    const auto result = static_cast<int>(run_attempt());
    if (result >= 0 || is_path_error(errno)) return result;
    const int error_number = errno;
    const bool repeats = handle_failure(call, error_number, attempt_count);
    errno = error_number;
    if (!repeats) return result;
  }
}

int run_open(LookupCall call, int flags, va_list arguments) {
  const bool creates = (flags & O_CREAT) != 0;
  const mode_t mode = creates || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
  const Protection* const protection =
      find_missing_protection(call.function.get_name(), flags, call.caller);
  if (protection && creates && call.path && refuse_unprotected_creation(*protection, call.path))
    return -1;
  const int open_flags = protection ? flags & ~O_TRUNC : flags;
  call.open_flags = flags;
  call.is_used_by_hdf5 = !creates;
  auto* const next = call.function.get_next<int(const char*, int, ...)>();
  const int descriptor = run_lookup(call, [&]() -> long {
    if (const int error_number = creates ? take_test_error(call.path) : 0) {
      errno = error_number;
      return -1;
    }
    std::optional<AnnouncedOpen> announcement;
    if (creates) announcement.emplace(call.path);
    return next ? next(call.path, open_flags, mode)
                : syscall(SYS_openat, AT_FDCWD, call.path, open_flags, mode);
  });
  if (descriptor < 0) return descriptor;
  record_opened_descriptor(descriptor, flags);
  return protection ? finish_unprotected_open(*protection, descriptor, flags) : descriptor;
}

// `flags` are those of fstatat().
int run_stat(LookupCall call, int flags, void* status, auto... version) {
  call.is_used_by_fortran = flags == 0;
  call.is_used_by_pnetcdf = call.is_used_by_hdf5 = flags == AT_SYMLINK_NOFOLLOW;
  auto* const next = call.function.get_next<int(decltype(version)..., const char*, void*)>();
  const int result = run_lookup(call, [&] {
    return next ? next(version..., call.path, status)
                : syscall(SYS_newfstatat, AT_FDCWD, call.path, status, flags);
  });
  if (result < 0 && !is_path_error(errno)) {
    failed_stat = {hash_path(call.path), errno, std::strlen(call.path)};
  } else if (result >= 0 || errno == ENOENT) {
    take_test_error(call.path, failed_stat);
  }
  return result;
}

int run_path_truncate(LookupFunction function, const void* caller, const char* path, off_t size) {
  if (refuse_unprotected_change(function.get_name(), caller, path, /*follows_last_link=*/true))
    return -1;
  auto* const next = function.get_next<int(const char*, off_t)>();
  return next ? next(path, size) : static_cast<int>(syscall(SYS_truncate, path, size));
}

off_t run_seek(LookupFunction function, const void* caller, int descriptor, off_t offset,
               int whence) {
  auto* const next = function.get_next<off_t(int, off_t, int)>();
  for (;;) {
    const off_t result =
        next ? next(descriptor, offset, whence) : syscall(SYS_lseek, descriptor, offset, whence);
    // Only SEEK_END sends a request to the mount.
    if (result >= 0 || whence != SEEK_END || errno == EINVAL || errno == ESPIPE) return result;
    if (!check_fortran_seek(function.get_name(), descriptor, caller)) return result;
  }
}

}  // namespace

int take_stat_error(const char* path) {
  const int error_number = take_test_error(path, failed_stat);
  return error_number != 0 && is_mount_failure(path, error_number) ? error_number : 0;
}

int take_prefix_stat_error(const char* path) {
  if (failed_stat.error_number == 0 || !path) return 0;
  const std::string_view text = path;
  const size_t length = failed_stat.path_length;
  PathBuffer prefix{};
  if (length >= std::min(text.size(), prefix.size()) || !text.substr(length).starts_with(".pid") ||
      hash_path(text.substr(0, length)) != failed_stat.path_hash) {
    return 0;
  }
  text.copy(prefix.data(), length);
  return take_stat_error(prefix.data());
}

}  // namespace ldfs::preload

using ldfs::preload::LookupCall;
using ldfs::preload::LookupFunction;

// These have other names here, as fstat() has in interposers.cpp.

#define LDFS_DEFINE_OPEN(name)                                                         \
  int interpose_##name(const char* path, int flags, ...) asm(#name);                   \
  int interpose_##name(const char* path, int flags, ...) {                             \
    va_list arguments;                                                                 \
    va_start(arguments, flags);                                                        \
    const int result = ldfs::preload::run_open(                                        \
        {LookupFunction(#name), __builtin_return_address(0), path}, flags, arguments); \
    va_end(arguments);                                                                 \
    return result;                                                                     \
  }

// Before glibc 2.33, programs call `versioned_name` instead.
#define LDFS_DEFINE_STAT(name, versioned_name, flags)                                              \
  int interpose_##name(const char* path, void* status) asm(#name);                                 \
  int interpose_##name(const char* path, void* status) {                                           \
    return ldfs::preload::run_stat({LookupFunction(#name), __builtin_return_address(0), path},     \
                                   flags, status);                                                 \
  }                                                                                                \
  int interpose_versioned_##name(int version, const char* path, void* status) asm(versioned_name); \
  int interpose_versioned_##name(int version, const char* path, void* status) {                    \
    return ldfs::preload::run_stat(                                                                \
        {LookupFunction(versioned_name), __builtin_return_address(0), path}, flags, status,        \
        version);                                                                                  \
  }

#pragma GCC visibility push(default)
extern "C" {

LDFS_DEFINE_OPEN(open)
LDFS_DEFINE_OPEN(open64)
LDFS_DEFINE_STAT(stat, "__xstat", 0)
LDFS_DEFINE_STAT(stat64, "__xstat64", 0)
LDFS_DEFINE_STAT(lstat, "__lxstat", AT_SYMLINK_NOFOLLOW)
LDFS_DEFINE_STAT(lstat64, "__lxstat64", AT_SYMLINK_NOFOLLOW)

int check_path_access(const char* path, int mode) asm("access");
int unlink_path(const char* path) asm("unlink");
int remove_path(const char* path) asm("remove");
int truncate_path(const char* path, off_t size) asm("truncate");
int truncate_path64(const char* path, off_t size) asm("truncate64");
int lock_file(int descriptor, int operation) asm("flock");
off_t seek_file(int descriptor, off_t offset, int whence) asm("lseek");
off_t seek_file64(int descriptor, off_t offset, int whence) asm("lseek64");

int check_path_access(const char* path, int mode) {
  LookupCall call{LookupFunction("access"), __builtin_return_address(0), path};
  call.is_used_by_pnetcdf = true;
  auto* const next = call.function.get_next<int(const char*, int)>();
  return ldfs::preload::run_lookup(
      call, [&] { return next ? next(path, mode) : syscall(SYS_faccessat, AT_FDCWD, path, mode); });
}

int unlink_path(const char* path) {
  const LookupCall call{LookupFunction("unlink"), __builtin_return_address(0), path};
  if (ldfs::preload::refuse_unprotected_change("unlink", call.caller, path,
                                               /*follows_last_link=*/false))
    return -1;
  auto* const next = call.function.get_next<int(const char*)>();
  const int result = ldfs::preload::run_lookup(
      call, [&] { return next ? next(path) : syscall(SYS_unlinkat, AT_FDCWD, path, 0); });
  if (result == 0 || errno == ENOENT)
    ldfs::preload::take_test_error(path, ldfs::preload::failed_stat);
  return result;
}

int remove_path(const char* path) {
  if (ldfs::preload::refuse_unprotected_change("remove", __builtin_return_address(0), path,
                                               /*follows_last_link=*/false))
    return -1;
  if (auto* const next = LookupFunction("remove").get_next<int(const char*)>()) return next(path);
  if (syscall(SYS_unlinkat, AT_FDCWD, path, 0) == 0) return 0;
  return errno == EISDIR ? rmdir(path) : -1;
}

int truncate_path(const char* path, off_t size) {
  return ldfs::preload::run_path_truncate(LookupFunction("truncate"), __builtin_return_address(0),
                                          path, size);
}

int truncate_path64(const char* path, off_t size) {
  return ldfs::preload::run_path_truncate(LookupFunction("truncate64"), __builtin_return_address(0),
                                          path, size);
}

int lock_file(int descriptor, int operation) {
  auto* const next = LookupFunction("flock").get_next<int(int, int)>();
  const void* const caller = __builtin_return_address(0);
  for (int attempt_count = 1;; ++attempt_count) {
    const int result = next ? next(descriptor, operation)
                            : static_cast<int>(syscall(SYS_flock, descriptor, operation));
    if (result >= 0 || !ldfs::preload::check_hdf5_lock(descriptor, caller, attempt_count))
      return result;
  }
}

off_t seek_file(int descriptor, off_t offset, int whence) {
  return ldfs::preload::run_seek(LookupFunction("lseek"), __builtin_return_address(0), descriptor,
                                 offset, whence);
}

off_t seek_file64(int descriptor, off_t offset, int whence) {
  return ldfs::preload::run_seek(LookupFunction("lseek64"), __builtin_return_address(0), descriptor,
                                 offset, whence);
}

}  // extern "C"
#pragma GCC visibility pop
