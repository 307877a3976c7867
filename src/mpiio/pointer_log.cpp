#include "mpiio/pointer_log.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace ldfs::mpiio {

FileDescriptor PointerLog::open_name(int flags) {
  // A create that has timed out can take effect.
  if ((flags & O_CREAT) != 0) may_have_name_ = true;
  constexpr mode_t kMode = S_IRUSR | S_IWUSR;
  const int directory = entry_.directory->get();
  const auto open_log = [&] {
    return FileDescriptor(openat(directory, entry_.name.c_str(), kPointerLogFlags | flags, kMode));
  };
  FileDescriptor log = open_log();
  if (log.is_open() || errno != EACCES) return log;
  // The umask of the rank that created the file may have cleared the owner's permissions.
  fchmodat(directory, entry_.name.c_str(), kMode, AT_SYMLINK_NOFOLLOW);
  return open_log();
}

const FileDescriptor& PointerLog::create_record() {
  record_ = open_name(O_CREAT | O_EXCL);
  check_system_call(record_.is_open(), "creation of the shared pointer's file");
  return record_;
}

void PointerLog::open_record(FileDescriptor granted_record) {
  record_ = granted_record.is_open() ? std::move(granted_record) : open_name(0);
  check_system_call(record_.is_open(), "open of the shared pointer's file");
}

void PointerLog::remove_name() {
  check_system_call(
      unlinkat(entry_.directory->get(), entry_.name.c_str(), 0) == 0 || errno == ENOENT,
      "unlink of the shared pointer's file");
  may_have_name_ = false;
}

// ENOENT means that the record has ended with the leases of the job's mounts.
std::optional<uint64_t> PointerLog::read_recorded_inode() const {
  if (!record_.is_open()) return std::nullopt;
  uint64_t inode = 0;
  const ssize_t size = pread(record_.get(), &inode, sizeof(inode), 0);
  check_system_call(size >= 0 || errno == ENOENT, "read of the shared pointer's file");
  return size == sizeof(inode) ? std::optional(inode) : std::nullopt;
}

bool PointerLog::open(bool creates) {
  if (descriptor_.is_open()) return true;
  if (!creates && error_.error_class != MPI_SUCCESS) return false;
  error_.rethrow();
  std::optional<uint64_t> recorded_inode = read_recorded_inode();
  FileDescriptor log = open_name(creates && !recorded_inode ? O_CREAT : 0);
  if (!log.is_open() && errno == ENOENT && !creates && !recorded_inode) return false;
  check_system_call(log.is_open(), "open of the shared pointer's file");
  const uint64_t inode = get_file_identity(log).inode;
  if (record_.is_open() && !recorded_inode) {
    check_system_call(write(record_.get(), &inode, sizeof(inode)) >= 0 || errno == ENOENT,
                      "append of the shared pointer's file");
    recorded_inode = read_recorded_inode();
  }
  if (recorded_inode.value_or(inode) != inode)
    throw_with_message(MPI_ERR_IO, "another process has removed the shared pointer's file");
  descriptor_ = std::move(log);
  inode_ = inode;
  return true;
}

}  // namespace ldfs::mpiio
