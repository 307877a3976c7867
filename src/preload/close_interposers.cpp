// The libc functions that close or replace one descriptor, except fclose(); see DescriptorLock.
#include <unistd.h>

#include <cstdio>

#include "preload/descriptor_lock.h"
#include "preload/next_function.h"

namespace ldfs::preload {
namespace {

// Signal handlers may call these, but not dlsym(), which would also clear the program's dlerror().
[[gnu::constructor]] void resolve_closing_functions() {
  get_next_function<::close>("close");
  get_next_function<::dup2>("dup2");
  get_next_function<::dup3>("dup3");
  get_next_function<::freopen>("freopen");
  get_next_function<::freopen64>("freopen64");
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
