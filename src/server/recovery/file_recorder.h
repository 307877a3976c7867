#pragma once

#include <absl/container/flat_hash_map.h>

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

  // Sends `reply` once `inode` is recorded.
  void send_reply(InodeId inode, const auto& connection, uint64_t request_id, const auto& reply) {
    if (const auto waiters = waiters_.find(inode); waiters != waiters_.end()) {
      waiters->second.emplace_back([=] { connection->send_reply(request_id, reply); });
    } else {
      connection->send_reply(request_id, reply);
    }
  }

 private:
  struct GroupQueue {
    std::vector<StoredFile> files;
    TaskGroup task;
  };

  Task<> replicate_files(GroupId group, GroupQueue& queue);
  Task<Status> store_on_server(ServerId id, RecoveryRecord record);

  Runtime runtime_;
  RecoveryJournal& journal_;
  const Credential& credential_;
  std::string server_name_;
  bool is_frozen_ = false;
  absl::flat_hash_map<InodeId, FileOwner> recent_files_;         // Recorded, or being recorded.
  absl::flat_hash_map<InodeId, std::vector<Callback>> waiters_;  // Of the files being recorded.
  std::map<ServerId, Channel> channels_;
  std::map<GroupId, GroupQueue> queues_;
};

}  // namespace ldfs
