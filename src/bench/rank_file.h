#pragma once

#include <memory>
#include <span>
#include <string>

#include "config/client_config.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace ldfs::bench {

// One rank's access to its file.
class RankFile {
 public:
  virtual ~RankFile() = default;

  // `flags` are those of open(2).
  virtual Task<Status> open(std::string path, int flags) = 0;
  virtual Task<Status> write(uint64_t offset, std::string_view data) = 0;
  // The count is short only at the end of the file.
  virtual Task<StatusOr<size_t>> read(uint64_t offset, std::span<char> destination) = 0;
  virtual Task<Status> truncate(uint64_t size) = 0;
  virtual Task<Status> close() = 0;
};

// Uses a client of its own, with its own session and connections.
std::unique_ptr<RankFile> create_client_file(Runtime runtime, const ClientConfig& config);
// Uses system calls, which block the process.
std::unique_ptr<RankFile> create_posix_file();

}  // namespace ldfs::bench
