#pragma once

#include <fuse_lowlevel.h>

#include "fuse/open_file.h"
#include "fuse/preload_regions.h"

namespace ldfs {

// Serves the ioctls of preload/protocol.h.
class PreloadService {
 public:
  explicit PreloadService(EventLoop& loop) : clock_(loop.get_runtime().clock), regions_(loop) {}

  void handle_ioctl(fuse_req_t request, std::shared_ptr<OpenFile> file, unsigned command,
                    std::string_view input);

 private:
  struct Call {
    preload::Transfer transfer;
    std::shared_ptr<OpenFile> file;
    pid_t thread_id = 0;
    // Set before the transfer ends if the caller is killed.
    Future<StatusOr<size_t>> result;
  };

  Task<> serve_call(fuse_req_t request, Call call);
  Task<StatusOr<size_t>> run_transfer(Call call);

  Clock& clock_;
  PreloadRegions regions_;
  TaskGroup tasks_;
};

}  // namespace ldfs
