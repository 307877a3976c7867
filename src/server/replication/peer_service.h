#pragma once

#include "protocol/journal_messages.h"
#include "protocol/peer_messages.h"
#include "server/group_table.h"

namespace ldfs {

// Answers other servers' requests for this server's copy of a group.
class PeerService {
 public:
  PeerService(ServerContext& context, GroupTable& groups) : context_(context), groups_(groups) {}

  Task<StatusOr<ConfirmEpochsReply>> handle(ConfirmEpochsRequest request);
  Task<StatusOr<FetchTailReply>> handle(FetchTailRequest request) const;
  Task<StatusOr<FetchAgesReply>> handle(FetchAgesRequest request);
  Task<StatusOr<ScanReply>> handle(ScanRequest request);
  Task<StatusOr<FetchRangeReply>> handle(FetchRangeRequest request);
  Task<StatusOr<CompareExtentsReply>> handle(CompareExtentsRequest request);
  Task<StatusOr<ReadSystemFileReply>> handle(ReadSystemFileRequest request);

 private:
  ServerContext& context_;
  GroupTable& groups_;
};

}  // namespace ldfs
