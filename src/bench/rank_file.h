#pragma once

#include <memory>
#include <span>
#include <string>

#include "config/client_config.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace ldfs::bench {

inline constexpr mode_t kFileMode = 0644;

// One rank's access to its file.
class RankFile {
 public:
  virtual ~RankFile() = default;

  // `flags` are those of open(2).
  virtual Task<Status> open(std::string path, int flags) = 0;
  // `ranges` are ascending, and the buffer holds their bytes one after the other.
  virtual Task<Status> write(std::span<const ByteRange> ranges, std::span<char> data) = 0;
  // The count is short only at the end of the file.
  virtual Task<StatusOr<size_t>> read(std::span<const ByteRange> ranges,
                                      std::span<char> destination) = 0;
  virtual Task<Status> truncate(uint64_t size) = 0;
  virtual Task<Status> close() = 0;
};

// Uses a client of its own, with its own session and connections. A call takes one range.
std::unique_ptr<RankFile> create_client_file(Runtime runtime, const ClientConfig& config);

// The files below block the process during a call.

// Uses ldfs_run_list() of the C library at `library_path`.
StatusOr<std::unique_ptr<RankFile>> create_c_api_file(const std::string& library_path,
                                                      const std::string& config_path);
// Uses system calls. A call takes one range.
std::unique_ptr<RankFile> create_posix_file();
// Uses the list call of the preload library, as MPI-IO does. Fails outside `ldfs run`.
StatusOr<std::unique_ptr<RankFile>> create_posix_list_file();

}  // namespace ldfs::bench
