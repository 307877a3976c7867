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

// An error with its message, for another thread or a later call.
struct SavedError {
  int error_class = MPI_SUCCESS;
  std::string message;

  // Does nothing for MPI_SUCCESS.
  void rethrow() const;
};

// Returns and clears the thread's message.
std::string take_message();

SavedError save_error(const auto& action) {
  const int error_class = catch_error(action);
  return {error_class, take_message()};
}

int convert_errno(int error_number);

// An error class alone does not name the cause. These two keep a message for report_result().
[[noreturn]] void throw_with_message(int error_class, const std::string& message);
void check_system_call(bool has_succeeded, const char* call_name);

// Ends a call on `path`: prints the thread's message, since many programs ignore errors, and calls
// the error handler of `handle`, unless that is MPI_FILE_NULL. Returns the error code for the
// caller.
int report_result(MPI_File handle, const std::string& path, int error_class);

}  // namespace ldfs::mpiio
