#pragma once

#include <algorithm>
#include <array>
#include <cerrno>

namespace ldfs::preload {

// Every file of a mount has this one-byte attribute if the mount's latest EACCES was caused by a
// revoked or expired credential. Otherwise EACCES describes the path.
inline constexpr const char* kRefusalAttribute = "system.ldfs_credential_refused";

// Whether `error_number` always describes the path or the arguments of a call.
inline bool is_path_error(int error_number) {
  constexpr std::array kPathErrors{ENOENT, ENOTDIR, EPERM,  ELOOP,  ENAMETOOLONG, EROFS, ETXTBSY,
                                   EEXIST, EISDIR,  EINVAL, EFAULT, EOPNOTSUPP,   EBUSY};
  return std::ranges::count(kPathErrors, error_number) > 0;
}

// gfortran's OPEN reports these errors correctly. flang deletes the file even then.
inline bool is_descriptor_limit(int error_number) {
  return error_number == EMFILE || error_number == ENFILE;
}

}  // namespace ldfs::preload
