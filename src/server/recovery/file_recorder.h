#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "protocol/control_messages.h"
#include "protocol/recovery_messages.h"
#include "server/recovery/recovery_journal.h"
#include "transport/channel.h"

namespace ldfs {

// Gets the layout and owner of each written file into the recovery journals of all members of one
// of its groups. That runs beside the file's first write on this shard, whose reply waits for it.
class FileRecorder {
 public:
  FileRecorder(Runtime runtime, RecoveryJournal& journal, const Credential& credential,
               std::string server_name)
      : runtime_(runtime),
        journal_(journal),
        credential_(credential),
        server_name_(std::move(server_name)) {}

  // Call it for each write. Gives Refusal::kBusy for a file that is new while is_frozen is set.
  Status record_file(const Capability& capability, GroupId group);
  void set_frozen(bool is_frozen) { is_frozen_ = is_frozen; }
  // Call it when the journal has a new entry of `group`.
  void handle_group_change(GroupId group);

  // Sends `reply` once `inode` is recorded. If this server leaves the group before that, it sends
  // Refusal::kInterrupted instead, and the resent write records the file in another group.
  void send_reply(InodeId inode, const auto& connection, uint64_t request_id, const auto& reply) {
    if (const auto waiters = waiters_.find(inode); waiters != waiters_.end()) {
      waiters->second.emplace_back([=, this] { send_reply(inode, connection, request_id, reply); });
    } else if (const Status status = check_recorded(inode); status.ok()) {
      connection->send_reply(request_id, reply);
    } else {
      connection->send_error(request_id, status);
    }
  }
  // The same wait and the same error, for a coroutine.
  Task<Status> wait_until_recorded(InodeId inode);

  // Reports the members for which replies wait. The group's records may all be committed.
  void report_stalls(std::map<ServerId, PeerReport>& reports) const;

 private:
  struct GroupQueue {
    std::vector<StoredFile> files;
    std::map<ServerId, TimePoint> wait_start_times;  // Of the members that have not answered.
    TaskGroup task;
  };

  Status check_recorded(InodeId inode) const;
  bool is_self(ServerId id) const;
  void release_waiters(InodeId inode);
  Task<> replicate_files(GroupId group, GroupQueue& queue);
  Task<Status> store_on_member(GroupQueue& queue, ServerId id, AddRecoveryRecordRequest request);
  Task<Status> store_on_server(ServerId id, AddRecoveryRecordRequest request);

  Runtime runtime_;
  RecoveryJournal& journal_;
  const Credential& credential_;
  std::string server_name_;
  bool is_frozen_ = false;
  absl::flat_hash_map<InodeId, FileOwner> recent_files_;         // Recorded, or being recorded.
  absl::flat_hash_map<InodeId, std::vector<Callback>> waiters_;  // Of the files being recorded.
  absl::flat_hash_set<InodeId> unrecorded_files_;                // Their recording was cancelled.
  std::map<ServerId, Channel> channels_;
  std::map<GroupId, GroupQueue> queues_;
};

}  // namespace ldfs
