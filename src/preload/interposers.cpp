// The libc functions that libldfs_preload.so replaces. Those named *64 are no aliases, because
// another library may wrap only one name of a function.
#include <aio.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cstdio>

#include "common/file_descriptor.h"
#include "common/thread_cancellation.h"
#include "preload/guards/hdf5_guard.h"
#include "preload/guards/hidden_errors.h"
#include "preload/jump_guard.h"
#include "preload/kernel_io.h"
#include "preload/mapping_protocol.h"
#include "preload/mount_lookup.h"
#include "preload/next_function.h"
#include "preload/transfer.h"

namespace ldfs::preload {
namespace {

static_assert(sizeof(off_t) == sizeof(off64_t), "the functions named *64 share their code");

// Signal handlers may call these, but not dlsym(), which would also clear the program's dlerror().
[[gnu::constructor]] void resolve_signal_safe_functions() {
  get_next_function<::read>("read");
  get_next_function<::pread>("pread");
  get_next_function<::pread64>("pread64");
  get_next_function<::readv>("readv");
  get_next_function<::preadv>("preadv");
  get_next_function<::preadv64>("preadv64");
  get_next_function<::preadv2>("preadv2");
  get_next_function<::preadv64v2>("preadv64v2");
  get_next_function<::write>("write");
  get_next_function<::pwrite>("pwrite");
  get_next_function<::pwrite64>("pwrite64");
  get_next_function<::writev>("writev");
  get_next_function<::pwritev>("pwritev");
  get_next_function<::pwritev64>("pwritev64");
  get_next_function<::pwritev2>("pwritev2");
  get_next_function<::pwritev64v2>("pwritev64v2");
  get_next_function<::ftruncate>("ftruncate");
  get_next_function<::ftruncate64>("ftruncate64");
  get_next_function<::copy_file_range>("copy_file_range");
  get_next_function<::splice>("splice");
  get_next_function<::sendfile>("sendfile");
  get_next_function<::sendfile64>("sendfile64");
}

// Runs `call` for the code at `caller`. The kernel gets it through the definition of `name` that
// `kInterposer` hides, with the descriptor and `arguments`.
template <auto kInterposer>
ssize_t run_io_call(const char* name, const void* caller, const IoCall& call, auto... arguments) {
  pthread_testcancel();  // POSIX makes these calls cancellation points, but not ioctl().
  KernelWrite kernel_write{call};
  std::optional<ssize_t> count = try_transfer(call, kernel_write);
  if (!count) {
    const JumpGuard guard(kernel_write);
    kernel_write.announce_call();
    do {
      count = get_next_function<kInterposer>(name)(call.descriptor, arguments...);
    } while (count == -1 && call.operation == Operation::kWrite &&
             should_repeat_write(call.descriptor));
    count = call.operation == Operation::kRead ? check_short_read(call, *count)
                                               : kernel_write.finish_call(*count);
  }
  if (*count < 0) exit_if_error_is_hidden(name, call.descriptor, caller);
  return *count;
}

// Allocators may call these too. Each is null until the library has been initialized, or if libc
// lacks it.
std::atomic<void*> next_fstat = nullptr;
std::atomic<void*> next_fstat64 = nullptr;
std::atomic<void*> next_versioned_fstat = nullptr;
std::atomic<void*> next_versioned_fstat64 = nullptr;
[[gnu::constructor]] void resolve_fstat() {
  next_fstat = dlsym(RTLD_NEXT, "fstat");
  next_fstat64 = dlsym(RTLD_NEXT, "fstat64");
  next_versioned_fstat = dlsym(RTLD_NEXT, "__fxstat");
  next_versioned_fstat64 = dlsym(RTLD_NEXT, "__fxstat64");
  dlerror();
}

int run_fstat(const char* name, void* next_address, const void* caller, int descriptor,
              void* status, auto... version) {
  const auto next = reinterpret_cast<int (*)(decltype(version)..., int, void*)>(next_address);
  for (;;) {
    const int result = next ? next(version..., descriptor, status)
                            : static_cast<int>(syscall(SYS_fstat, descriptor, status));
    if (result >= 0 || !check_hdf5_query(name, descriptor, caller)) return result;
  }
}

template <auto kInterposer>
int run_truncate(const char* name, const void* caller, int descriptor, off_t size) {
  int result = 0;
  do {
    result = get_next_function<kInterposer>(name)(descriptor, size);
  } while (result < 0 && should_repeat_write(descriptor));
  if (result < 0) exit_if_error_is_hidden(name, descriptor, caller);
  return result;
}

std::optional<off_t> convert_offset(off_t offset) {
  return offset == -1 ? std::nullopt : std::optional(offset);
}

// glibc runs aio_read() with its internal pread(). So this completes a read that has returned a
// short count without reaching the end of the file, or makes it fail.
void complete_asynchronous_read(aiocb& request) {
  constexpr int kOperationMask = 127;  // The functions named *64 set the next bit.
  const ssize_t count = request.__return_value;
  if (request.__error_code != 0 || (request.aio_lio_opcode & kOperationMask) != LIO_READ) return;
  auto* const buffer = static_cast<char*>(const_cast<void*>(request.aio_buf));
  const iovec vector{buffer, request.aio_nbytes};
  if (count <= 0 || !is_request_boundary({&vector, 1}, count) ||
      !is_on_mount(Operation::kRead, request.aio_fildes))
    return;
  const int saved_errno = errno;
  const size_t length = std::min(request.aio_nbytes, kMaxCallLength) - count;
  const ssize_t rest =
      pread(request.aio_fildes, buffer + count, length, request.aio_offset + count);
  request.__return_value = rest < 0 ? -1 : count + rest;
  request.__error_code = rest < 0 ? errno : 0;
  errno = saved_errno;
}

// Allocators call mmap(), and dlsym() may allocate. Null until the library has been initialized.
std::atomic<decltype(&mmap)> next_mmap = nullptr;
std::atomic<decltype(&mmap)> next_mmap64 = nullptr;
[[gnu::constructor]] void resolve_mmap() {
  next_mmap = get_next_function<::mmap>("mmap");
  next_mmap64 = get_next_function<::mmap64>("mmap64");
}

// Returns false if the size is unavailable. Each mmap() makes the kernel drop the file's pages.
bool refresh_cached_pages(int descriptor) {
  if (!is_on_mount(Operation::kRead, descriptor)) return true;
  void* address = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, descriptor, 0);
  return address != MAP_FAILED && munmap(address, 1) == 0;
}

FileDescriptor reopen_for_mapping(int descriptor) {
  if (!has_anonymous_device(descriptor) || ioctl(descriptor, kAnnounceMapping) != 0) return {};
  std::array<char, 48> path{};
  std::snprintf(path.data(), path.size(), "/proc/thread-self/fd/%d", descriptor);
  return FileDescriptor(open(path.data(), kMappingOpenFlags | O_CLOEXEC));
}

void* run_mmap(decltype(&mmap) next, void* address, size_t length, int protection, int flags,
               int descriptor, off_t offset) {
  if (!next)
    return std::bit_cast<void*>(
        syscall(SYS_mmap, address, length, protection, flags, descriptor, offset));
  if ((flags & MAP_ANONYMOUS) != 0)
    return next(address, length, protection, flags, descriptor, offset);
  if (!refresh_cached_size(descriptor)) return MAP_FAILED;
  void* result = next(address, length, protection, flags, descriptor, offset);
  if (result != MAP_FAILED && protection != PROT_NONE && is_on_mount(Operation::kRead, descriptor))
    ioctl(descriptor, kAnnouncePrivateMapping);
  if (result != MAP_FAILED || errno != ENODEV || (protection & PROT_WRITE) != 0) return result;
  const ThreadCancellationGuard guard;
  const FileDescriptor file = reopen_for_mapping(descriptor);
  if (file.is_open()) return next(address, length, protection, flags, file.get(), offset);
  errno = ENODEV;
  return MAP_FAILED;
}

}  // namespace
}  // namespace ldfs::preload

using ldfs::preload::convert_offset;
using ldfs::preload::get_next_function;
using ldfs::preload::Operation;
using ldfs::preload::refresh_cached_pages;
using ldfs::preload::run_fstat;
using ldfs::preload::run_io_call;
using ldfs::preload::run_mmap;
using ldfs::preload::run_truncate;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc uses reserved names.
#pragma GCC visibility push(default)
extern "C" {

ssize_t read(int descriptor, void* buffer, size_t length) {
  const iovec vector{buffer, length};
  return run_io_call<read>("read", __builtin_return_address(0),
                           {Operation::kRead, descriptor, &vector, 1}, buffer, length);
}

ssize_t pread(int descriptor, void* buffer, size_t length, off_t offset) {
  const iovec vector{buffer, length};
  return run_io_call<pread>("pread", __builtin_return_address(0),
                            {Operation::kRead, descriptor, &vector, 1, offset}, buffer, length,
                            offset);
}

ssize_t pread64(int descriptor, void* buffer, size_t length, off_t offset) {
  const iovec vector{buffer, length};
  return run_io_call<pread64>("pread64", __builtin_return_address(0),
                              {Operation::kRead, descriptor, &vector, 1, offset}, buffer, length,
                              offset);
}

ssize_t readv(int descriptor, const iovec* vectors, int count) {
  return run_io_call<readv>("readv", __builtin_return_address(0),
                            {Operation::kRead, descriptor, vectors, count}, vectors, count);
}

ssize_t preadv(int descriptor, const iovec* vectors, int count, off_t offset) {
  return run_io_call<preadv>("preadv", __builtin_return_address(0),
                             {Operation::kRead, descriptor, vectors, count, offset}, vectors, count,
                             offset);
}

ssize_t preadv64(int descriptor, const iovec* vectors, int count, off_t offset) {
  return run_io_call<preadv64>("preadv64", __builtin_return_address(0),
                               {Operation::kRead, descriptor, vectors, count, offset}, vectors,
                               count, offset);
}

ssize_t preadv2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  return run_io_call<preadv2>(
      "preadv2", __builtin_return_address(0),
      {Operation::kRead, descriptor, vectors, count, convert_offset(offset), flags}, vectors, count,
      offset, flags);
}

ssize_t preadv64v2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  return run_io_call<preadv64v2>(
      "preadv64v2", __builtin_return_address(0),
      {Operation::kRead, descriptor, vectors, count, convert_offset(offset), flags}, vectors, count,
      offset, flags);
}

ssize_t write(int descriptor, const void* buffer, size_t length) {
  const iovec vector{const_cast<void*>(buffer), length};
  return run_io_call<write>("write", __builtin_return_address(0),
                            {Operation::kWrite, descriptor, &vector, 1}, buffer, length);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t length, off_t offset) {
  const iovec vector{const_cast<void*>(buffer), length};
  return run_io_call<pwrite>("pwrite", __builtin_return_address(0),
                             {Operation::kWrite, descriptor, &vector, 1, offset}, buffer, length,
                             offset);
}

ssize_t pwrite64(int descriptor, const void* buffer, size_t length, off_t offset) {
  const iovec vector{const_cast<void*>(buffer), length};
  return run_io_call<pwrite64>("pwrite64", __builtin_return_address(0),
                               {Operation::kWrite, descriptor, &vector, 1, offset}, buffer, length,
                               offset);
}

ssize_t writev(int descriptor, const iovec* vectors, int count) {
  return run_io_call<writev>("writev", __builtin_return_address(0),
                             {Operation::kWrite, descriptor, vectors, count}, vectors, count);
}

ssize_t pwritev(int descriptor, const iovec* vectors, int count, off_t offset) {
  return run_io_call<pwritev>("pwritev", __builtin_return_address(0),
                              {Operation::kWrite, descriptor, vectors, count, offset}, vectors,
                              count, offset);
}

ssize_t pwritev64(int descriptor, const iovec* vectors, int count, off_t offset) {
  return run_io_call<pwritev64>("pwritev64", __builtin_return_address(0),
                                {Operation::kWrite, descriptor, vectors, count, offset}, vectors,
                                count, offset);
}

ssize_t pwritev2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  return run_io_call<pwritev2>(
      "pwritev2", __builtin_return_address(0),
      {Operation::kWrite, descriptor, vectors, count, convert_offset(offset), flags}, vectors,
      count, offset, flags);
}

ssize_t pwritev64v2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  return run_io_call<pwritev64v2>(
      "pwritev64v2", __builtin_return_address(0),
      {Operation::kWrite, descriptor, vectors, count, convert_offset(offset), flags}, vectors,
      count, offset, flags);
}

// Programs that are built with _FORTIFY_SOURCE call these two.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
[[noreturn]] void __chk_fail();

ssize_t __read_chk(int descriptor, void* buffer, size_t length, size_t buffer_size) {
  if (length > buffer_size) __chk_fail();
  const iovec vector{buffer, length};
  return run_io_call<read>("read", __builtin_return_address(0),
                           {Operation::kRead, descriptor, &vector, 1}, buffer, length);
}

ssize_t __pread_chk(int descriptor, void* buffer, size_t length, off_t offset, size_t buffer_size) {
  if (length > buffer_size) __chk_fail();
  const iovec vector{buffer, length};
  return run_io_call<pread>("pread", __builtin_return_address(0),
                            {Operation::kRead, descriptor, &vector, 1, offset}, buffer, length,
                            offset);
}

[[gnu::alias("__pread_chk")]] decltype(__pread_chk) __pread64_chk;
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

int aio_error(const aiocb* request) noexcept {
  const int result = get_next_function<aio_error>("aio_error")(request);
  if (result != 0) return result;
  ldfs::preload::complete_asynchronous_read(*const_cast<aiocb*>(request));
  return request->__error_code;
}

ssize_t aio_return(aiocb* request) noexcept {
  ldfs::preload::complete_asynchronous_read(*request);
  return get_next_function<aio_return>("aio_return")(request);
}

[[gnu::alias("aio_error")]] decltype(aio_error64) aio_error64;
[[gnu::alias("aio_return")]] decltype(aio_return64) aio_return64;

int ftruncate(int descriptor, off_t size) noexcept {
  return run_truncate<ftruncate>("ftruncate", __builtin_return_address(0), descriptor, size);
}

int ftruncate64(int descriptor, off_t size) noexcept {
  return run_truncate<ftruncate64>("ftruncate64", __builtin_return_address(0), descriptor, size);
}

// These have other names here, because the headers define fstat() inline before glibc 2.33, as a
// call of __fxstat().
int query_status(int descriptor, void* status) asm("fstat");
int query_versioned_status(int version, int descriptor, void* status) asm("__fxstat");
int query_status64(int descriptor, void* status) asm("fstat64");
int query_versioned_status64(int version, int descriptor, void* status) asm("__fxstat64");

int query_status(int descriptor, void* status) {
  return run_fstat("fstat", ldfs::preload::next_fstat, __builtin_return_address(0), descriptor,
                   status);
}

int query_versioned_status(int version, int descriptor, void* status) {
  return run_fstat("__fxstat", ldfs::preload::next_versioned_fstat, __builtin_return_address(0),
                   descriptor, status, version);
}

int query_status64(int descriptor, void* status) {
  return run_fstat("fstat64", ldfs::preload::next_fstat64, __builtin_return_address(0), descriptor,
                   status);
}

int query_versioned_status64(int version, int descriptor, void* status) {
  return run_fstat("__fxstat64", ldfs::preload::next_versioned_fstat64, __builtin_return_address(0),
                   descriptor, status, version);
}

ssize_t copy_file_range(int source, off_t* source_offset, int target, off_t* target_offset,
                        size_t length, unsigned flags) {
  const auto next = get_next_function<copy_file_range>("copy_file_range");
  if (!refresh_cached_pages(source)) return -1;  // A copy to another mount uses the page cache.
  return next(source, source_offset, target, target_offset, length, flags);
}

ssize_t splice(int source, off_t* source_offset, int target, off_t* target_offset, size_t length,
               unsigned flags) {
  const auto next = get_next_function<splice>("splice");
  if (!refresh_cached_pages(source)) return -1;
  return next(source, source_offset, target, target_offset, length, flags);
}

ssize_t sendfile(int target, int source, off_t* offset, size_t length) noexcept {
  const auto next = get_next_function<sendfile>("sendfile");
  return refresh_cached_pages(source) ? next(target, source, offset, length) : -1;
}

ssize_t sendfile64(int target, int source, off_t* offset, size_t length) noexcept {
  const auto next = get_next_function<sendfile64>("sendfile64");
  return refresh_cached_pages(source) ? next(target, source, offset, length) : -1;
}

void* mmap(void* address, size_t length, int protection, int flags, int descriptor,
           off_t offset) noexcept {
  return run_mmap(ldfs::preload::next_mmap, address, length, protection, flags, descriptor, offset);
}

void* mmap64(void* address, size_t length, int protection, int flags, int descriptor,
             off_t offset) noexcept {
  return run_mmap(ldfs::preload::next_mmap64, address, length, protection, flags, descriptor,
                  offset);
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
