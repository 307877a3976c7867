#pragma once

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
  };

 public:
  struct Confirmation {
    GroupId group = 0;
    Epoch epoch = 0;
    std::vector<std::shared_ptr<const Batch>> batches;
  };

  EpochConfirmer(ServerContext& context, GroupTable& groups);

  // Starts to confirm the current epoch of `group`.
  Confirmation start_confirmation(GroupId group);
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

  void send_batches();
  Task<> send_batch(ServerId server, std::shared_ptr<Batch> batch);

  ServerContext& context_;
  GroupTable& groups_;
  PeerChannels channels_;
  std::map<ServerId, Peer> peers_;
  DeferredCall sending_;
  TaskGroup tasks_;
};

}  // namespace ldfs
