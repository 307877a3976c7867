#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/file_descriptor.h"

namespace ldfs::mpiio {

struct FileIdentity {
  uint64_t device = 0;  // Differs between the mounts of one cluster.
  uint64_t inode = 0;

  bool operator==(const FileIdentity&) const = default;
};

// Sends no request to the mount.
FileIdentity get_file_identity(const FileDescriptor& descriptor);

// A name in an open directory. Unlike a path, it is unaffected by chdir() and renamed directories.
struct DirectoryEntry {
  std::shared_ptr<const FileDescriptor> directory;  // The entries of a directory share it.
  std::string name;
};

// Returns the entry of the last component of `path`.
DirectoryEntry open_entry(const std::string& path);
// As open_entry(), but follows symbolic links in the last component.
DirectoryEntry open_target_entry(const std::string& path);
// Does nothing unless `entry` resolves to the file `identity`.
void remove_entry(const DirectoryEntry& entry, FileIdentity identity);

}  // namespace ldfs::mpiio
