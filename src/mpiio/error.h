// The MPI-IO library runs inside applications and does without Abseil. Its errors are MPI error
// classes, thrown as Error and caught before they leave the library.
#pragma once

#include <mpi.h>

#include <new>
#include <string>

namespace ldfs::mpiio {

struct Error {
  int error_class;
};

inline void check_condition(bool condition, int error_class) {
  if (!condition) throw Error{error_class};
}

inline void check_result(int result) { check_condition(result == MPI_SUCCESS, result); }

// Returns the error class that `action` throws, or MPI_SUCCESS.
int catch_error(const auto& action) {
  try {
    action();
    return MPI_SUCCESS;
  } catch (const Error& error) {
    return error.error_class;
  } catch (const std::bad_alloc&) {
    return MPI_ERR_NO_MEM;
  }
}

int convert_errno(int error_number);

// Both print to standard error first: an error class names neither the file nor the cause, and
// many programs ignore it.
[[noreturn]] void throw_reported_error(int error_class, const std::string& path,
                                       const std::string& message);
void check_system_call(bool has_succeeded, const std::string& path, const char* call_name);

}  // namespace ldfs::mpiio
