#include "mpiio/error_handlers.h"

#include <array>
#include <atomic>
#include <cstdarg>
#include <utility>

#include "mpiio/library_function.h"

namespace ldfs::mpiio {
namespace {

using HandlerFunction = MPI_File_errhandler_function*;

// Further distinct functions are registered without a wrapper.
constexpr size_t kWrapperCount = 16;

std::array<std::atomic<HandlerFunction>, kWrapperCount> wrapped_functions{};
thread_local int last_error_code = MPI_SUCCESS;

template <size_t kIndex>
void run_wrapped_handler(MPI_File* handle, int* error_code, ...) {  // NOLINT(cert-dcl50-cpp)
  va_list arguments;
  va_start(arguments, error_code);
  const char* const call_name = va_arg(arguments, const char*);  // Only Open MPI passes it.
  va_end(arguments);
  wrapped_functions[kIndex].load()(handle, error_code, call_name, nullptr);
  last_error_code = *error_code;
}

HandlerFunction wrap_function(HandlerFunction function) {
  static constexpr auto kWrappers = []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return std::array{run_wrapped_handler<kIndexes>...};
  }(std::make_index_sequence<kWrapperCount>());
  for (size_t index = 0; function && index < kWrapperCount; ++index) {
    HandlerFunction stored = nullptr;
    if (wrapped_functions[index].compare_exchange_strong(stored, function) || stored == function) {
      return kWrappers[index];
    }
  }
  return function;
}

}  // namespace

int create_error_handler(HandlerFunction function, MPI_Errhandler* handler) {
  return LDFS_LIBRARY_FUNCTION(PMPI_File_create_errhandler)(wrap_function(function), handler);
}

int call_error_handler(MPI_File handle, int error_code) {
  const int outer_error_code = std::exchange(last_error_code, error_code);
  PMPI_File_call_errhandler(handle, error_code);
  return std::exchange(last_error_code, outer_error_code);
}

}  // namespace ldfs::mpiio
