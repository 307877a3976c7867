#pragma once

#include <map>

#include "protocol/control_messages.h"
#include "server/replication/peer_channels.h"
#include "server/write/full_detector.h"

namespace ldfs {

// Answers the managers: heartbeats, map updates, and the seal and tail copy of an epoch change.
class ControlService {
 public:
  ControlService(ServerContext& context, GroupTable& groups);

  // Leaves `is_stopping`, `waiting_client_count`, `longest_stall` and `peers` to the caller.
  Task<StatusOr<HeartbeatReply>> handle(HeartbeatRequest request);
  Task<StatusOr<UpdateMapReply>> handle(UpdateMapRequest request);
  Task<StatusOr<SealReply>> handle(SealRequest request);
  Task<StatusOr<PrepareReply>> handle(PrepareRequest request);
  Task<StatusOr<DeleteInodesReply>> handle(DeleteInodesRequest request);

 private:
  // Identifies a state in which a group's coverage was made durable. An epoch change alone needs no
  // sync: recovery finds the records in the log, and their end index in the map.
  struct SyncedState {
    Epoch epoch_period = 0;
    uint64_t loss_count = 0;
    uint64_t backfill_count = 0;
    bool has_damage = false;

    bool operator==(const SyncedState&) const = default;
  };

  using SyncedStates = std::map<GroupId, SyncedState>;

  // Also returns the states of the groups that it reports as unsynced.
  std::pair<HeartbeatReply, SyncedStates> describe_server();
  Task<> sync_states(SyncedStates states);
  bool is_current(const GroupEntry& entry) const;
  void seal_entry(const GroupEntry& entry);
  SealResult describe_log(const GroupEntry& entry) const;
  bool has_record(GroupId group, Version version) const;
  Task<Status> copy_tail(TailCopy tail);
  bool will_be_complete(const TailCopy& tail) const;

  ServerContext& context_;
  GroupTable& groups_;
  PeerChannels channels_;
  PeerChannels large_probe_channels_;  // A dropped large packet blocks its whole connection.
  SyncedStates synced_states_;
  FullDetector full_detector_;
  Condition sync_finished_;
  TaskGroup sync_task_;
};

}  // namespace ldfs
