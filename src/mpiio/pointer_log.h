#pragma once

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

  void remove_name();

  // Prevents every later use of the log.
  void disable(SavedError error) { error_ = std::move(error); }

  // Returns false if the log does not exist and `creates` is false. Throws if it was removed.
  bool open(bool creates);
  int get_descriptor() const { return descriptor_.get(); }
  // Returns nothing unless the log is open.
  std::optional<uint64_t> get_inode() const { return inode_; }
  // Whether this rank may have created a file with the log's name.
  bool may_have_name() const { return may_have_name_; }

 private:
  FileDescriptor open_name(int flags);
  void check_no_removal() const;

  DirectoryEntry entry_;
  FileDescriptor descriptor_;
  std::optional<uint64_t> inode_;
  SavedError error_;
  bool may_have_name_ = false;
};

}  // namespace ldfs::mpiio
