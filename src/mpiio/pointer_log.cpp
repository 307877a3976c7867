#include "mpiio/pointer_log.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "common/file_mode.h"
#include "common/pointer_log_name.h"

namespace ldfs::mpiio {

FileDescriptor PointerLog::open_name(int flags) {
  // A create that has timed out can take effect.
  if ((flags & O_CREAT) != 0) may_have_name_ = true;
  flags |= O_RDWR | O_APPEND | O_CLOEXEC | O_NOFOLLOW;
  constexpr mode_t kMode = S_IRUSR | S_IWUSR;
  const int directory = entry_.directory->get();
  const auto open_log = [&] {
    return FileDescriptor(openat(directory, entry_.name.c_str(), flags, kMode));
  };
  FileDescriptor log = open_log();
  if (log.is_open() || errno != EACCES) return log;
  // The umask of the rank that created the file may have cleared the owner's permissions.
  change_mode_without_following(directory, entry_.name.c_str(), kMode);
  return open_log();
}

void PointerLog::remove_name() {
  // After a failure, the manager only records the removal needlessly.
  change_mode_without_following(entry_.directory->get(), entry_.name.c_str(), kFinishedLogMode);
  check_system_call(
      unlinkat(entry_.directory->get(), entry_.name.c_str(), 0) == 0 || errno == ENOENT,
      "unlink of the shared pointer's file");
  may_have_name_ = false;
}

void PointerLog::check_no_removal() const {
  const std::string query = entry_.name + std::string(kLogQuerySuffix);
  if (faccessat(entry_.directory->get(), query.c_str(), F_OK, 0) == 0 || errno == ENOENT)
    throw_with_message(MPI_ERR_IO, "another process has removed the shared pointer's file");
  check_system_call(errno == kUnremovedLogError, "lookup of the shared pointer's file");
}

bool PointerLog::open(bool creates) {
  if (descriptor_.is_open()) return true;
  if (!creates && error_.error_class != MPI_SUCCESS) return false;
  error_.rethrow();
  FileDescriptor log = open_name(creates ? O_CREAT : 0);
  check_system_call(log.is_open() || (errno == ENOENT && !creates),
                    "open of the shared pointer's file");
  // This follows the open, so that `log` is known to be the first file with its name.
  check_no_removal();
  if (!log.is_open()) return false;
  inode_ = get_file_identity(log).inode;
  descriptor_ = std::move(log);
  return true;
}

}  // namespace ldfs::mpiio
