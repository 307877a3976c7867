#include "preload/guards/mpi_io_guard.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "common/file_descriptor.h"
#include "preload/guards/loaded_objects.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/mpi_environment.h"

namespace ldfs::preload {

struct Protection {
  GuardedLibrary library;
  const char* variable;
  bool (*is_safe_value)(std::string_view);
  bool is_sufficient;  // Otherwise a rank is refused even with a safe value.
  const char* hazard;
  const char* remedy;
};

namespace {

constexpr const char* kLinkRemedy =
    "Link a shared MPI library, and call it without RTLD_DEEPBIND or dlsym()";

constexpr auto kProtections = std::to_array<Protection>({
    // An MPI_Info overrides the hints.
    {GuardedLibrary::kRomio, kRomioVariable, has_fallback_hints, /*is_sufficient=*/false,
     "ROMIO could overwrite the gaps of a collective write", kLinkRemedy},
    {GuardedLibrary::kOpenMpiIo, kSharedPointerVariable, excludes_unsafe_shared_pointer,
     /*is_sufficient=*/false, "Open MPI's own MPI-IO could corrupt the file and hide errors",
     kLinkRemedy},
    {GuardedLibrary::kPnetcdfDriver, kPnetcdfVariable, selects_mpi_io_driver,
     /*is_sufficient=*/true, "PnetCDF's own driver could corrupt the file",
     "End PNETCDF_HINTS with \";nc_driver=mpiio\""},
});

constinit std::atomic<bool> has_shared_mpi = false;
constinit std::atomic<bool> has_deep_binding = false;
constinit std::atomic<void*> deep_binding_mapping = nullptr;  // See kDeepBindingName.

std::optional<std::string_view> find_variable(const char* name) {
  const char* const value = std::getenv(name);
  return value ? std::optional<std::string_view>(value) : std::nullopt;
}

std::string_view get_variable(const char* name) { return find_variable(name).value_or(""); }

bool is_mpi_library_loaded() {
  const auto test_object = [](dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
    return is_mpi_library(object->dlpi_name) ? 1 : 0;
  };
  return dl_iterate_phdr(test_object, nullptr) != 0;
}

[[gnu::constructor]] void record_shared_mpi() {
  if (is_mpi_library_loaded()) has_shared_mpi = true;
}

bool is_unprotected(const Protection& protection, const void* caller, bool is_rank) {
  const bool has_safe_value = protection.is_safe_value(get_variable(protection.variable));
  if (protection.is_sufficient) return !has_safe_value;
  // This saves every MPI program the search of its executable.
  if (has_shared_mpi && !is_in_shared_library(caller)) return false;
  return is_rank || !has_safe_value;
}

void print_refusal(const Protection& protection, const char* path) {
  print_message(
      "refused a change of %s, because %s, with %s=\"%s\". %s, or set %s=1 to accept "
      "that risk.",
      path, protection.hazard, protection.variable, get_variable(protection.variable).begin(),
      protection.remedy, kOptOutVariable);
}

// Its buffers must not be on the stack of other callers.
[[gnu::noinline]] bool refuse_mount_path(const Protection& protection, const char* path,
                                         bool follows_last_link) {
  // A symbolic link can lead out of the mount.
  const auto directory_length = static_cast<int>(std::string_view(path).rfind('/') + 1);
  PathBuffer directory;
  PathBuffer resolved_path;
  std::snprintf(directory.data(), directory.size(), "%.*s.", directory_length, path);
  if (realpath(follows_last_link ? path : directory.data(), resolved_path.data()) == nullptr ||
      !find_mount_path(resolved_path.data())) {
    return false;
  }
  print_refusal(protection, path);
  errno = EPERM;
  return true;
}

}  // namespace

const Protection* find_missing_protection(const char* function, int flags, const void* caller) {
  if (!can_open_change_file(flags)) return nullptr;
  const bool is_rank = has_rank_variables(find_variable);
  const auto may_be_refused = [&](const Protection& entry) {
    return is_unprotected(entry, caller, is_rank);
  };
  if (std::ranges::none_of(kProtections, may_be_refused) || get_variable(kOptOutVariable) == "1")
    return nullptr;
  const int saved_errno = errno;
  caller = skip_interposers(function, caller);
  const auto* const found = std::ranges::find_if(kProtections, [&](const Protection& entry) {
    return may_be_refused(entry) && contains_library(caller, entry.library);
  });
  errno = saved_errno;
  return found == kProtections.end() ? nullptr : found;
}

bool refuse_unprotected_creation(const Protection& protection, const char* path) {
  struct statx status;
  if (statx(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, 0, &status) == 0 ||
      errno != ENOENT) {
    return false;
  }
  return refuse_mount_path(protection, path, /*follows_last_link=*/false);
}

bool refuse_unprotected_change(const char* function, const void* caller, const char* path,
                               bool follows_last_link) {
  const Protection* const protection = find_missing_protection(function, O_WRONLY, caller);
  return protection != nullptr && path != nullptr &&
         refuse_mount_path(*protection, path, follows_last_link);
}

int finish_unprotected_open(const Protection& protection, int descriptor, int flags) {
  FileDescriptor file(descriptor);
  if (!is_mount_descriptor(descriptor)) {
    if ((flags & O_TRUNC) == 0) return file.release();
    PathBuffer path;
    std::snprintf(path.data(), path.size(), "/proc/thread-self/fd/%d", descriptor);
    const int result =
        (flags & O_ACCMODE) == O_RDONLY ? truncate(path.data(), 0) : ftruncate(descriptor, 0);
    // O_TRUNC ignores the files for which these give EINVAL.
    return result != 0 && errno != EINVAL ? -1 : file.release();
  }
  print_refusal(protection, read_descriptor_path(descriptor).data());
  file = {};
  errno = EPERM;
  return -1;
}

void remove_fallback_hints() {
  has_shared_mpi = true;
  if (!has_deep_binding && has_fallback_hints(get_variable(kRomioVariable)))
    unsetenv(kRomioVariable);
}

// The wrapper of dlopen() ends in a tail call, so only the next call learns what one has loaded.
void record_library_load(int flags) {
  const bool is_deep = (flags & RTLD_DEEPBIND) != 0;
  if (is_deep) has_deep_binding = true;
  if (is_deep == (deep_binding_mapping != nullptr) || is_mpi_library_loaded()) return;
  const int saved_errno = errno;
  void* mapping = nullptr;
  if (is_deep) {
    const FileDescriptor memory(memfd_create(kDeepBindingName, MFD_CLOEXEC));
    mapping = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, memory.get(), 0);
  }
  mapping = deep_binding_mapping.exchange(mapping == MAP_FAILED ? nullptr : mapping);
  if (mapping) munmap(mapping, 1);
  errno = saved_errno;
}

}  // namespace ldfs::preload
