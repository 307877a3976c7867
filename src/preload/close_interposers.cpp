// The libc functions that close or replace descriptors, except fclose(); see DescriptorLock.
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdio>

#include "preload/descriptor_lock.h"
#include "preload/next_function.h"

namespace ldfs::preload {
namespace {

// Null before glibc 2.34.
constinit std::atomic<int (*)(unsigned, unsigned, int)> next_close_range = nullptr;
constinit std::atomic<void (*)(int)> next_closefrom = nullptr;

// Signal handlers may call these, but not dlsym(), which would also clear the program's dlerror().
[[gnu::constructor]] void resolve_closing_functions() {
  get_next_function<::close>("close");
  get_next_function<::dup2>("dup2");
  get_next_function<::dup3>("dup3");
  get_next_function<::freopen>("freopen");
  get_next_function<::freopen64>("freopen64");
  next_close_range =
      reinterpret_cast<int (*)(unsigned, unsigned, int)>(dlsym(RTLD_NEXT, "close_range"));
  next_closefrom = reinterpret_cast<void (*)(int)>(dlsym(RTLD_NEXT, "closefrom"));
  dlerror();
}

template <auto kInterposer>
auto run_replacement(const char* name, int descriptor, auto... arguments) {
  const auto next = get_next_function<kInterposer>(name);
  return replace_descriptor(descriptor, [&] { return next(arguments...); });
}

struct StreamLock {
  FILE* stream;

  void abandon_call() const { funlockfile(stream); }
};

// The stream's lock comes first, because its holder may write to the descriptor.
template <auto kInterposer>
FILE* reopen_stream(const char* name, const char* path, const char* mode, FILE* stream) {
  flockfile(stream);
  StreamLock lock{stream};
  const JumpGuard guard(lock);  // A cancellation runs it too.
  FILE* const result =
      run_replacement<kInterposer>(name, get_stream_descriptor(stream), path, mode, stream);
  funlockfile(stream);
  return result;
}

}  // namespace
}  // namespace ldfs::preload

using ldfs::preload::reopen_stream;
using ldfs::preload::run_replacement;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc uses reserved names.
#pragma GCC visibility push(default)
extern "C" {

int close(int descriptor) {
  ldfs::preload::wait_for_calls(descriptor);
  return ldfs::preload::get_next_function<close>("close")(descriptor);
}

// These have other names here, because the headers declare them only from glibc 2.34.
int close_descriptor_range(unsigned first, unsigned last, int flags) asm("close_range");
void close_descriptors_from(int first) asm("closefrom");

int close_descriptor_range(unsigned first, unsigned last, int flags) {
  constexpr long kCloseRange = 436;  // SYS_close_range.
  // With a flag, it closes no descriptor of another thread.
  if (flags == 0) ldfs::preload::wait_for_calls_in_range(first, last);
  auto* const next = ldfs::preload::next_close_range.load();
  return next ? next(first, last, flags)
              : static_cast<int>(syscall(kCloseRange, first, last, flags));
}

void close_descriptors_from(int first) {
  first = std::max(first, 0);
  ldfs::preload::wait_for_calls_in_range(first, UINT_MAX);
  if (auto* const next = ldfs::preload::next_closefrom.load()) {
    next(first);
  } else if (close_descriptor_range(first, UINT_MAX, 0) != 0) {
    for (int descriptor = getdtablesize(); descriptor-- > first;) syscall(SYS_close, descriptor);
  }
}

int dup2(int source, int target) noexcept {
  return run_replacement<dup2>("dup2", target, source, target);
}

int dup3(int source, int target, int flags) noexcept {
  return run_replacement<dup3>("dup3", target, source, target, flags);
}

FILE* freopen(const char* path, const char* mode, FILE* stream) {
  return reopen_stream<freopen>("freopen", path, mode, stream);
}

FILE* freopen64(const char* path, const char* mode, FILE* stream) {
  return reopen_stream<freopen64>("freopen64", path, mode, stream);
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
