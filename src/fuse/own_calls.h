#pragma once

#include <optional>
#include <string>

#include "common/types.h"
#include "fuse/client_thread.h"

namespace ldfs {

// The system calls that the mount process makes on its own files, to read or change the kernel's
// cache. They reach an inode through a name in the root directory that is too long for any file.
//
// Each kind has its own thread, because a call can wait for a lock or a page whose holder waits
// for a call of another kind.
class OwnCalls {
 public:
  // A call can wait for the lock of the root directory, whose holder can wait for the request that
  // waits for that call.
  static constexpr Duration kTimeout = 5s;

  struct Target {
    InodeId inode = 0;
    std::string descriptor_path;  // In /proc, or empty. Using it takes no lock of a directory.
  };

  // `device` is the descriptor of /dev/fuse.
  OwnCalls(EventLoop& loop, int device, std::string mount_point);

  // Sends a SETATTR request that changes nothing. The kernel takes the inode's lock, and the size
  // in the reply. Returns false on failure.
  Task<bool> change_attributes(InodeId inode);
  // Sends GETATTR requests, whose replies the kernel may discard. It takes the size from one before
  // it waits for locked pages. This waits at most for `timeout`.
  Task<> query_attributes(Target target, Duration timeout);
  // Returns nothing on failure. It waits for no page if the reply to its lookup is discarded.
  Task<std::optional<uint64_t>> read_cached_size(const Target& target);
  // Opens and closes the file, on which the kernel drops its pages.
  Task<> reopen_file(InodeId inode);

  bool is_own_thread(pid_t thread_id) const;
  bool is_changing_attributes(pid_t thread_id) const {
    return thread_id == change_thread_.get_thread_id();
  }
  bool is_querying_attributes(pid_t thread_id) const {
    return thread_id == query_thread_.get_thread_id();
  }
  // Returns the inode that the `name` in such a thread's LOOKUP request stands for.
  static std::optional<InodeId> parse_name(std::string_view name);

 private:
  // A lookup waits for a running one of the same name, so each thread has its own `name_index`.
  std::string make_path(const Target& target, size_t name_index) const;

  Clock& clock_;
  std::string mount_point_;
  ClientThread change_thread_;
  ClientThread query_thread_;
  ClientThread size_thread_;
  ClientThread open_thread_;
};

}  // namespace ldfs
