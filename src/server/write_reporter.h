#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "protocol/namespace_messages.h"
#include "runtime/disk.h"
#include "runtime/future.h"
#include "runtime/runtime.h"
#include "runtime/semaphore.h"
#include "server/server_options.h"

namespace ldfs {

// Tells the managers which files a shard has written, so that they update the modification times
// whatever becomes of the client. No write waits for it. Until a manager has confirmed them, the
// writes are also in a file, which carries them across a restart.
class WriteReporter {
 public:
  WriteReporter(Runtime runtime, Disk& disk, DiskId disk_id, const ServerOptions& options,
                const Credential& credential)
      : runtime_(runtime),
        disk_(disk),
        disk_id_(disk_id),
        options_(options),
        credential_(credential) {}

  // Call it before any other method. Without a valid file, it starts empty.
  Task<> load_file();
  // Call these before the client can get its reply. A backup reports too, for the case that the
  // primary fails first.
  void add_primary_write(const Capability& capability);
  void add_backup_write(InodeId inode);
  Task<> save_file();

 private:
  struct PendingWrite {
    Duration open_change_time{};
    std::optional<TimePoint> time;  // Of the last write since the start of this process.
    Duration restored_wall_time{};
    WriterKind writer = WriterKind::kUnknown;
  };

  PendingWrite& add_write(InodeId inode);
  void start_saving();
  Task<> save_periodically();
  Task<> send_reports();

  Runtime runtime_;
  Disk& disk_;
  DiskId disk_id_;
  const ServerOptions& options_;
  const Credential& credential_;
  absl::btree_map<InodeId, PendingWrite> writes_;
  std::shared_ptr<File> file_;
  Semaphore file_mutex_{runtime_.clock, 1};
  bool is_saved_ = true;
  TaskGroup saver_;
  TaskGroup sender_;
};

}  // namespace ldfs
