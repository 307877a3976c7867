#pragma once

#include <atomic>

#include "common/buffer.h"
#include "common/file_descriptor.h"
#include "runtime/worker_pool.h"

namespace ldfs::cli {

// Reads or writes a local file, device or pipe on worker threads. Calls must start in the order of
// their offsets, without gaps, and may overlap in time.
class LocalStream {
 public:
  // With `is_positional`, reads use their offsets and run in parallel.
  LocalStream(EventLoop& loop, std::string name, FileDescriptor file, bool is_positional = false);
  ~LocalStream() { has_ended_ = true; }

  // The result is short only at the end.
  Task<StatusOr<Buffer>> read(uint64_t offset, size_t length);
  Task<Status> append(Buffer data);
  Task<Status> sync_file();

 private:
  StatusOr<Buffer> read_blocking(uint64_t offset, size_t length);
  ssize_t read_sequentially(std::span<char> destination);

  std::string name_;
  FileDescriptor file_;
  bool is_positional_;
  std::atomic<bool> has_ended_ = false;
  WorkerPool workers_;
};

}  // namespace ldfs::cli
