#include "mpiio/error.h"

#include <cerrno>
#include <cstdio>
#include <cstring>

namespace ldfs::mpiio {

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
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
    case ENOTDIR:
      return MPI_ERR_BAD_FILE;
    default:
      return MPI_ERR_IO;
  }
}

void throw_reported_error(int error_class, const std::string& path, const std::string& message) {
  std::fprintf(stderr, "ldfs: MPI-IO on %s: %s\n", path.c_str(), message.c_str());
  throw Error{error_class};
}

void check_system_call(bool has_succeeded, const std::string& path, const char* call_name) {
  if (has_succeeded) return;
  const int error_number = errno;
  throw_reported_error(convert_errno(error_number), path,
                       std::string(call_name) + " failed: " + std::strerror(error_number));
}

}  // namespace ldfs::mpiio
