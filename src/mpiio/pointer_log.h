#pragma once

#include <fcntl.h>

#include <optional>

#include "mpiio/directory_entry.h"
#include "mpiio/error.h"

namespace ldfs::mpiio {

// The file that holds the increments of the shared pointer. Its first user creates it. It keeps its
// name until MPI_File_close, because an unlinked file ends with the leases of its clients.
class PointerLog {
 public:
  PointerLog() = default;
  explicit PointerLog(DirectoryEntry entry) : entry_(std::move(entry)) {}

  // If the log is removed, a rank that has not opened it yet would create a second one. So the
  // ranks of a writable file share an unlinked inode record, which holds the first log's inode
  // number. It has the log's name from create_record() until remove_name().
  const FileDescriptor& create_record();
  // Opens the record by name, unless `granted_record` is open.
  void open_record(FileDescriptor granted_record);
  bool has_created_record() const { return record_.is_open() && may_have_name_; }
  void remove_name();

  // Prevents every later use of the log.
  void disable(SavedError error) { error_ = std::move(error); }

  // Returns false if the log does not exist and `creates` is false.
  bool open(bool creates);
  int get_descriptor() const { return descriptor_.get(); }
  // Returns nothing unless the log is open.
  std::optional<uint64_t> get_inode() const { return inode_; }
  // Whether this rank may have created a file with the log's name.
  bool may_have_name() const { return may_have_name_; }

 private:
  FileDescriptor open_name(int flags);
  std::optional<uint64_t> read_recorded_inode() const;

  DirectoryEntry entry_;
  FileDescriptor record_;
  FileDescriptor descriptor_;
  std::optional<uint64_t> inode_;
  SavedError error_;
  bool may_have_name_ = false;
};

inline constexpr int kPointerLogFlags = O_RDWR | O_APPEND | O_CLOEXEC | O_NOFOLLOW;

}  // namespace ldfs::mpiio
