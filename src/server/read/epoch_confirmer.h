#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/peer_messages.h"
#include "server/replication/peer_channels.h"
#include "server/replication/replicated_log.h"

namespace ldfs {

// Asks all other members whether a primary's epoch is still current. An epoch ends only after one
// of its members has sealed it or restarted, so a confirmed read has missed no acknowledged write.
class EpochConfirmer {
  // One request to one peer, shared by the reads that arrived before it was sent.
  struct Batch {
    ConfirmEpochsRequest request;
    std::optional<StatusOr<ConfirmEpochsReply>> reply;
    size_t read_count = 0;
    TimePoint send_time = TimePoint::max();  // Until then it waits for more reads.
  };

 public:
  struct Confirmation {
    GroupId group = 0;
    Epoch epoch = 0;
    TimePoint start_time;
    std::vector<std::shared_ptr<const Batch>> batches;
  };
  struct Options {
    // The requests wait for other reads to share them, for at most this long.
    Duration max_delay{};
    // The read has started by this time, so a later confirmation needs no repetition.
    TimePoint max_start_time = TimePoint::max();
  };

  EpochConfirmer(ServerContext& context, GroupTable& groups);

  // Starts to confirm the current epoch of `group`.
  Confirmation start_confirmation(GroupId group, Options options);
  // Returns false if a member refuses or does not answer, or if the epoch ends first.
  Task<bool> wait_for_confirmation(Confirmation confirmation);
  void report_stalls(PeerReports& reports) const;

 private:
  struct Peer {
    std::shared_ptr<Batch> next_batch;
    size_t call_count = 0;
    uint64_t answer_count = 0;
    TimePoint silent_since;
    std::optional<TimePoint> failure_time;  // Of the last call, if it failed.

    bool is_awaited(TimePoint now) const;
  };

  void schedule_sending(TimePoint send_time);
  void send_batches();
  Task<> send_batch(ServerId server, std::shared_ptr<Batch> batch);

  ServerContext& context_;
  GroupTable& groups_;
  PeerChannels channels_;
  std::map<ServerId, Peer> peers_;
  // The epoch and the start time of each group's newest successful confirmation.
  absl::flat_hash_map<GroupId, std::pair<Epoch, TimePoint>> confirmed_epochs_;
  DeferredCall sending_;
  Timer timer_;
  TimePoint timer_deadline_;
  TaskGroup tasks_;
};

}  // namespace ldfs
