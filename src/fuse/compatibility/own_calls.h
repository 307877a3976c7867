#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <string>

#include "common/types.h"
#include "fuse/client_thread.h"

namespace ldfs {

// The system calls that the mount process makes on its own files, to read or change the kernel's
// cache. They reach an inode through a directory that only they can see. No other call takes its
// lock, whereas that of the root directory can wait for a manager.
//
// Each kind has its own thread, because a call can wait for a lock or a page whose holder waits
// for a call of another kind.
class OwnCalls {
 public:
  // A call can wait for a lock whose holder waits for the request that waits for that call.
  static constexpr Duration kTimeout = 5s;
  static constexpr InodeId kDirectoryInode = uint64_t{1} << 61U;
  static constexpr InodeId kProbeInode = kDirectoryInode + 1;  // A file of one byte.

  struct Target {
    InodeId inode = 0;
    std::string descriptor_path;  // Absolute, or empty. It works without the directory.
  };

  // `device` is the descriptor of /dev/fuse.
  OwnCalls(EventLoop& loop, int device, const std::string& mount_point);

  // While a handle is in use, the directory stays open, so that the calls work without the mount
  // point's path, as after a lazy unmount. That makes the mount busy.
  void add_handle(uint64_t handle, pid_t thread_id);
  void remove_handle(uint64_t handle);
  // Ends the use if the thread's process has begun it. The release of a handle would be too late,
  // because an unmount can follow close() at once.
  Task<> record_close(uint64_t handle, pid_t thread_id);

  // Sends a SETATTR request that changes nothing. The kernel takes the inode's lock, and the size
  // in the reply. Returns false on failure.
  Task<bool> change_attributes(InodeId inode);
  // Sends GETATTR requests, whose replies the kernel may discard. It takes the size from one before
  // it waits for locked pages. This waits at most for `timeout`.
  Task<> query_attributes(Target target, Duration timeout);
  // Waits until the queries of `inode` that have been started so far have returned.
  Task<> wait_for_queries(InodeId inode);
  // Returns nothing on failure. It waits for no page if the reply to its lookup is discarded.
  Task<std::optional<uint64_t>> read_cached_size(const Target& target);
  // Opens and closes the file, on which the kernel drops its pages.
  Task<> reopen_file(InodeId inode);

  // Returns the result of `probe`, which gets a directory and a path in it. It has no timeout.
  using Probe = bool (*)(int directory, const char* name);
  Task<bool> run_probe(const Target& target, Probe probe);

  bool is_own_thread(pid_t thread_id) const;
  bool is_changing_attributes(pid_t thread_id) const {
    return thread_id == change_thread_.get_thread_id();
  }
  bool is_probing(pid_t thread_id) const { return thread_id == probe_thread_.get_thread_id(); }
  bool is_querying_attributes(pid_t thread_id) const;
  // Returns the inode that the `name` in such a thread's LOOKUP request stands for.
  static std::optional<InodeId> parse_name(std::string_view name);

 private:
  struct QueryThread {
    QueryThread(EventLoop& loop, int device) : thread(loop, device) {}

    std::atomic<size_t> query_count = 0;  // Of the unfinished ones.
    absl::flat_hash_set<InodeId> inodes;  // Of those, and perhaps of finished ones.
    ClientThread thread;
  };

  // Runs `call(directory_descriptor, name)` on `thread`. A lookup waits for a running one of the
  // same name, so each thread has its own name for an inode.
  template <typename Call>
  auto run_call(ClientThread& thread, const Target& target, Call call);

  Clock& clock_;
  std::string directory_path_;
  absl::flat_hash_map<uint64_t, uint32_t> process_ids_;  // Of the handles in use.
  std::atomic<int> directory_descriptor_ = -1;           // In the table of `directory_thread_`.
  ClientThread directory_thread_;
  ClientThread change_thread_;
  std::deque<QueryThread> query_threads_;
  ClientThread size_thread_;
  ClientThread open_thread_;
  ClientThread probe_thread_;
};

}  // namespace ldfs
