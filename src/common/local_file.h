// Blocking operations on small local files, for configuration and process control.
#pragma once

#include <filesystem>
#include <string>

#include "common/file_descriptor.h"
#include "common/status.h"
#include "common/types.h"

namespace ldfs {

// Adds O_CLOEXEC to `flags`. A new file is accessible only to its owner.
StatusOr<FileDescriptor> open_local_file(const std::filesystem::path& path, int flags);
// Fails with EFBIG past `max_size` bytes.
StatusOr<std::string> read_local_file(const std::filesystem::path& path, size_t max_size = kGiB);
// Replaces `path` atomically and durably with a file that is accessible only to its owner.
Status write_private_file(const std::filesystem::path& path, std::string_view contents);
// Durably creates `path`, accessible only to its owner, and its parents. It may exist already.
Status create_private_directory(const std::filesystem::path& path);

// Calls fsync() on a file or directory.
Status sync_path(const std::filesystem::path& path);
// Takes an exclusive flock() on a file or directory. Fails with EBUSY after `timeout`.
StatusOr<FileDescriptor> lock_path(const std::filesystem::path& path, Duration timeout);

}  // namespace ldfs
