#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <tuple>

#include "common/recent_map.h"
#include "common/record.h"
#include "common/record_times.h"
#include "protocol/cluster_map.h"
#include "protocol/namespace_messages.h"
#include "runtime/disk.h"
#include "runtime/future.h"
#include "runtime/runtime.h"
#include "runtime/semaphore.h"
#include "server/server_options.h"

namespace ldfs {

// Tells the managers which files a shard has written, so that they update the modification times
// whatever becomes of the client. No write waits for it. Until a manager has confirmed them, the
// writes are also in files, which carry them across a restart.
//
// A write's date must not be later than the return of its call. So it is the time at which a member
// has appended the record, and it counts only if that member has taken part in the commit.
class WriteReporter {
 public:
  WriteReporter(Runtime runtime, Disk& disk, DiskId disk_id, const ServerOptions& options,
                const Credential& credential)
      : runtime_(runtime),
        disk_(disk),
        disk_id_(disk_id),
        clock_id_(options.store.clock_id),
        manager_addresses_(options.manager_addresses),
        credential_(credential) {}

  // Call it before the first record. Without a valid file, it starts empty. Otherwise it adds those
  // of `replayed_writes` that have followed the last save. `get_sequence` is the store's.
  Task<> load_file(std::vector<ReplayedWrite> replayed_writes,
                   std::function<uint64_t()> get_sequence);
  // The address is not among those of the ServerOptions.
  void add_manager(const std::string& address);

  // Each member calls it when it appends `record`, so that the failure of the primary loses no
  // report. Only the primary has the `writer` of a data record.
  void add_record(const Record& record, const Capability* writer = nullptr);
  // Reports the records of `group` up to `version`.
  void commit_records(GroupId group, Version version);
  // Decides about the uncommitted records of the epochs before `epoch`. A former member may have
  // appended its records long after another primary had acknowledged their calls.
  void end_epochs(GroupId group, Epoch epoch, bool is_member);
  // Decides about the records of `entry`'s group that were uncommitted before the restart. Call it
  // with each entry of the first map.
  void resolve_restored_writes(const GroupEntry& entry, ServerId self);
  // For a successful change. It adds no date, because the request may be an outdated duplicate.
  void add_writer(const Capability& writer);

  // The later records of the file follow Capability::known_update_time.
  void add_update_time(const Capability& capability);
  // Returns 0 if there is none.
  Duration find_update_time(InodeId inode) const;

  Task<> save_file();
  // The same for a caller that may outlive this object. It sets `result` afterwards.
  void start_save(Future<bool> result);

 private:
  // The members are as in ReportedWrite.
  struct PendingWrite {
    Duration open_change_time{};
    Duration known_update_time{};
    std::optional<TimePoint> order_time;
    std::optional<TimePoint> commit_time;
    Duration restored_wall_time{};
    WriterKind writer = WriterKind::kUnknown;

    bool operator==(const PendingWrite&) const = default;
    void merge_write(const PendingWrite& other);
  };
  struct UncommittedRecord {
    InodeId inode = 0;
    PendingWrite write;
  };

  using EpochWrites = absl::btree_map<std::tuple<GroupId, Epoch, InodeId>, PendingWrite>;

  static PendingWrite describe_writer(const Capability& writer);
  // Opens `files_[index]`, and returns the body of its frame, or an empty buffer.
  Task<Buffer> open_file(size_t index);
  void start_saving();
  void start_sending();
  Task<> save_and_notify(Future<bool> result);
  Task<> save_periodically();
  Task<> send_reports();

  Runtime runtime_;
  Disk& disk_;
  DiskId disk_id_;
  ClockId clock_id_;
  std::vector<std::string> manager_addresses_;
  const Credential& credential_;
  RecentMap<InodeId, Duration, 4096> update_times_;
  absl::btree_map<std::pair<GroupId, Version>, UncommittedRecord> uncommitted_records_;
  EpochWrites restored_writes_;  // Until resolve_restored_writes().
  absl::btree_map<InodeId, PendingWrite> writes_;
  // The saves alternate between them, so a torn one leaves its predecessor.
  std::array<std::shared_ptr<File>, 2> files_;
  uint64_t last_save_number_ = 0;  // Its file is that number modulo 2.
  Semaphore file_mutex_{runtime_.clock, 1};
  std::function<uint64_t()> get_sequence_;
  bool is_saved_ = true;
  TaskGroup requested_saves_;
  TaskGroup saver_;
  TaskGroup sender_;
};

}  // namespace ldfs
