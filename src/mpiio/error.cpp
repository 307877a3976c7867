#include "mpiio/error.h"

#include <array>
#include <cerrno>
#include <cstring>

#include "mpiio/error_handlers.h"
#include "preload/messages.h"

#ifdef MPICH
// MPICH exports this for ROMIO. Its MPI_Add_error_code loses the text of a predefined class.
extern "C" [[gnu::weak]] int MPIR_Err_create_code(  // NOLINT(readability-identifier-naming)
    int previous_code, int is_fatal, const char* function, int line, int error_class,
    const char* generic_name, const char* specific_name, ...);
#endif

namespace ldfs::mpiio {
namespace {

// Without a destructor, because HDF5 closes its files in an exit handler.
thread_local std::array<char, 256> pending_message{};

int make_error_code(int error_class, [[maybe_unused]] const std::string& message) {
#ifdef MPICH
  if (MPIR_Err_create_code) {
    return MPIR_Err_create_code(MPI_SUCCESS, 0, "ldfs", 0, error_class, "**io", "**io %s",
                                message.c_str());
  }
#endif
  return error_class;
}

}  // namespace

int convert_errno(int error_number) {
  switch (error_number) {
    case ENOENT:
      return MPI_ERR_NO_SUCH_FILE;
    case EEXIST:
      return MPI_ERR_FILE_EXISTS;
    case EACCES:
    case EPERM:
      return MPI_ERR_ACCESS;
    case EROFS:
      return MPI_ERR_READ_ONLY;
    case ENOSPC:
      return MPI_ERR_NO_SPACE;
    case EDQUOT:
      return MPI_ERR_QUOTA;
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOTDIR:
      return MPI_ERR_BAD_FILE;
    default:
      return MPI_ERR_IO;
  }
}

void throw_with_message(int error_class, const std::string& message) {
  std::snprintf(pending_message.data(), pending_message.size(), "%s", message.c_str());
  throw Error{error_class};
}

std::string take_message() {
  std::string message = pending_message.data();
  pending_message[0] = '\0';
  return message;
}

void SavedError::rethrow() const {
  if (error_class != MPI_SUCCESS) throw_with_message(error_class, message);
}

void check_system_call(bool has_succeeded, const char* call_name) {
  if (has_succeeded) return;
  const int error_number = errno;
  throw_with_message(convert_errno(error_number),
                     std::string(call_name) + " failed: " + std::strerror(error_number));
}

int report_result(MPI_File handle, const std::string& path, int error_class) {
  if (error_class == MPI_SUCCESS) return MPI_SUCCESS;
  int error_code = error_class;
  if (std::string message = take_message(); !message.empty()) {
    message = path + ": " + message;
    preload::print_message("MPI-IO on %s", message.c_str());
    error_code = make_error_code(error_class, message);
  }
  return handle == MPI_FILE_NULL ? error_code : call_error_handler(handle, error_code);
}

}  // namespace ldfs::mpiio
