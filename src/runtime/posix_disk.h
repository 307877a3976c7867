#pragma once

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/event_loop.h"

namespace ldfs {

enum class DiskBackend : uint8_t {
  kIoUring,  // Falls back to kThreads where the kernel lacks or forbids it.
  kThreads,
  // As kIoUring, but records of 32 to 128 KiB are written from their receive buffers too. That
  // saves 8% of the CPU time of a checkpoint in single records. It is not the default, since
  // a virtio disk took those writes 15 to 19% slower. Use it where the cores are the limit. See
  // journal/zero-copy-log-writes.md.
  kZeroCopy,
};

// Opens `directory`, creating it if it is missing, for direct I/O. It stays
// locked until the disk and its files are destroyed; a directory in use fails with EBUSY.
StatusOr<std::unique_ptr<Disk>> open_posix_disk(EventLoop& loop, const std::string& directory,
                                                DiskBackend backend = DiskBackend::kIoUring);

bool is_on_tmpfs(const std::string& path);

}  // namespace ldfs
