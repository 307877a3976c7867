#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/file_descriptor.h"
#include "preload/protocol.h"
#include "runtime/event_loop.h"

namespace ldfs {

// Gives a shared memory region to each process that uses the preload library, and drops it when the
// process exits or, after exec(), attaches again.
class PreloadRegions {
 public:
  explicit PreloadRegions(EventLoop& loop) : loop_(loop) {}

  // Starts listening on first use.
  StatusOr<preload::Endpoint> open_endpoint();
  // Returns null for an unknown token. The region stays mapped while the pointer exists.
  std::shared_ptr<char> find_region(const preload::RegionToken& token) const;

 private:
  struct Process {
    preload::RegionToken token;
    FileDescriptor pidfd;
    std::unique_ptr<Watch> exit_watch;
  };

  void accept_connection();
  Status attach_process(int connection);
  void detach_process(pid_t pid);

  EventLoop& loop_;
  preload::Endpoint endpoint_;
  FileDescriptor listener_;
  std::unique_ptr<Watch> listener_watch_;
  absl::flat_hash_map<pid_t, Process> processes_;
  absl::flat_hash_map<preload::RegionToken, std::shared_ptr<char>> regions_;
};

}  // namespace ldfs
