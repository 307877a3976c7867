#pragma once

#include "runtime/semaphore.h"
#include "server/group_table.h"

namespace ldfs {

// Carries the WriteAges of a shard across a restart, so that a resent overwrite can tell old
// records from those of younger calls. Its bounds stay true when the file is outdated, and without
// them a record only looks young. So the file is not synced, and errors are ignored.
class WriteAgeFile {
 public:
  WriteAgeFile(Clock& clock, Disk& disk, DiskId disk_id, const ServerOptions& options)
      : clock_(clock), disk_(disk), disk_id_(disk_id), options_(options), mutex_(clock, 1) {}

  Task<> load_file();
  // The earlier processes of this shard had ended this long ago. A registration can come far later.
  Duration get_min_stored_age() const { return clock_.now() - load_time_; }
  // Gives the loaded ages to `groups`, and saves theirs periodically. `groups` must outlive the
  // tasks of this object.
  void attach_groups(GroupTable& groups);
  Task<> save_ages();
  // Rewrites the file if it lacks the last saved frame, and returns the bytes that it repaired.
  Task<uint64_t> verify_file();

 private:
  struct GroupAges {
    GroupId group = 0;
    std::vector<AgeBound> bounds;
  };
  struct Contents {
    DiskId disk_id = 0;  // Another cluster uses the same versions for other records.
    HostTime save_time;
    std::vector<GroupAges> groups;
  };

  // Opens or creates the file by its name, and returns its contents.
  Task<StatusOr<Buffer>> read_file();
  uint64_t count_changes() const;
  Task<> save_periodically();

  Clock& clock_;
  Disk& disk_;
  DiskId disk_id_;
  const ServerOptions& options_;
  TimePoint load_time_ = clock_.now();
  Semaphore mutex_;
  GroupTable* groups_ = nullptr;
  Contents loaded_;
  Buffer saved_frame_;
  std::shared_ptr<File> file_;
  TaskGroup tasks_;
};

}  // namespace ldfs
