#pragma once

#include <algorithm>
#include <array>
#include <cerrno>

namespace ldfs::preload {

// Whether `error_number` describes the path or the arguments of a call.
inline bool is_path_error(int error_number) {
  constexpr std::array kPathErrors{ENOENT,  ENOTDIR, EACCES, EPERM,  ELOOP,  ENAMETOOLONG, EROFS,
                                   ETXTBSY, EEXIST,  EISDIR, EINVAL, EFAULT, EOPNOTSUPP,   EBUSY};
  return std::ranges::count(kPathErrors, error_number) > 0;
}

// gfortran's OPEN reports these errors correctly. flang deletes the file even then.
inline bool is_descriptor_limit(int error_number) {
  return error_number == EMFILE || error_number == ENFILE;
}

}  // namespace ldfs::preload
