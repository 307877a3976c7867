#pragma once

#include "common/buffer.h"
#include "common/file_descriptor.h"
#include "runtime/worker_pool.h"

namespace ldfs {

// The contents of a file's cached pages before the stores to a shared mapping. The kernel writes
// back whole pages, whose other bytes may be outdated, and gives no way to refuse a writable shared
// mapping but allow a read-only one. The copies are in an unlinked temporary file.
class PageOriginals {
 public:
  // `worker` has one thread.
  Task<Status> save_pages(WorkerPool& worker, Buffer data, uint64_t offset);
  // Returns the ranges of the file in which `data` differs from the saved bytes.
  Task<StatusOr<std::vector<ByteRange>>> find_changes(WorkerPool& worker, Buffer data,
                                                      uint64_t offset);

 private:
  std::shared_ptr<FileDescriptor> file_ = std::make_shared<FileDescriptor>();  // For the worker.
};

}  // namespace ldfs
