#include "server/shard_routing.h"

#include "activity/activity_summary.h"
#include "protocol/cell_messages.h"
#include "protocol/control_messages.h"
#include "protocol/data_map_messages.h"
#include "protocol/encoding_messages.h"
#include "protocol/journal_messages.h"
#include "protocol/layout.h"
#include "protocol/peer_messages.h"
#include "protocol/recovery_messages.h"
#include "protocol/usage_messages.h"
#include "transport/connection.h"

namespace ldfs {
namespace {

GroupId get_group(GroupId group) { return group; }
GroupId get_group(const GroupEntry& entry) { return entry.id; }
GroupId get_group(const ReadRequest& request) {
  return locate_group(request.capability.layout, request.range.begin);
}
GroupId get_group(const BasicReserveResendRequest<WriteRequest>& request) {
  return request.write.group;
}
GroupId get_group(const auto& message) {
  if constexpr (requires { message.group; }) {
    return get_group(message.group);
  } else if constexpr (requires { message.target; }) {
    return message.target.group;
  } else if constexpr (requires { message.offset; }) {
    return locate_group(message.capability.layout, message.offset);
  } else {
    return locate_home_group(message.capability.layout);
  }
}

template <typename T>
void append_all(std::vector<T>& total, const std::vector<T>& part) {
  total.insert(total.end(), part.begin(), part.end());
}

void merge_reply(GetFencesReply& total, const GetFencesReply& part) {
  total.map_revision = std::max(total.map_revision, part.map_revision);
  append_all(total.fences, part.fences);
}

void merge_reply(ConfirmEpochsReply& total, const ConfirmEpochsReply& part) {
  append_all(total.refused_groups, part.refused_groups);
}

void merge_reply(UpdateMapReply& total, const UpdateMapReply& part) {
  total.map_revision = std::min(total.map_revision, part.map_revision);
}

void merge_reply(GetActivityReply& total, const GetActivityReply& part) {
  append_all(total.bursts, part.bursts);
  total.bursts = merge_bursts(std::move(total.bursts));
}

void merge_reply(DiskReport& total, const DiskReport& part) {
  total.disk_id ^= part.disk_id;
  append_all(total.positions, part.positions);
}

void merge_reply(PollUsageReply& total, const PollUsageReply& part) {
  append_all(total.groups, part.groups);
  append_all(total.refused_files, part.refused_files);
}

void merge_reply(EmptyReply& /*total*/, const EmptyReply& /*part*/) {}

// All shards have the same boot id.
void merge_reply(DeleteInodesReply& /*total*/, const DeleteInodesReply& /*part*/) {}

void merge_peer_report(std::vector<PeerReport>& reports, const PeerReport& part) {
  const auto total = std::ranges::find(reports, part.server, &PeerReport::server);
  if (total == reports.end()) {
    reports.push_back(part);
    return;
  }
  total->record_count += part.record_count;
  total->byte_count += part.byte_count;
  total->total_latency += part.total_latency;
  total->confirmation_count += part.confirmation_count;
  total->stall_time = std::max(total->stall_time, part.stall_time);
  total->read_stall_time = std::max(total->read_stall_time, part.read_stall_time);
  total->has_unanswered_tunnel |= part.has_unanswered_tunnel;
}

void merge_reply(HeartbeatReply& total, const HeartbeatReply& part) {
  total.map_revision = std::min(total.map_revision, part.map_revision);
  total.is_stopping |= part.is_stopping;
  total.has_earlier_deletions &= part.has_earlier_deletions;
  total.is_full |= part.is_full;
  total.capacity_bytes += part.capacity_bytes;
  total.used_bytes += part.used_bytes;
  total.reclaimable_bytes += part.reclaimable_bytes;
  total.submitted_bytes += part.submitted_bytes;
  total.backfilled_bytes += part.backfilled_bytes;
  total.read_bytes += part.read_bytes;
  total.backlog_byte_microseconds += part.backlog_byte_microseconds;
  total.waiting_client_count += part.waiting_client_count;
  total.longest_stall =
      std::ranges::max(total.longest_stall, part.longest_stall, {}, &GroupStall::wait_time);
  // A full shard stops the writes to the disk, whatever remains in the open segments of the others.
  total.available_bytes = total.is_full ? std::min(total.available_bytes, part.available_bytes)
                                        : total.available_bytes + part.available_bytes;
  append_all(total.groups, part.groups);
  if (total.cells.list_id != part.cells.list_id) total.cells.list_id = 0;
  append_all(total.cells.groups, part.cells.groups);
  for (const PeerReport& report : part.peers) merge_peer_report(total.peers, report);
}

void merge_reply(ScrubReply& total, const ScrubReply& part) {
  total.repaired_bytes += part.repaired_bytes;
}

template <typename Reply>
void send_merged_reply(std::span<const MessageBody> replies, Connection& connection,
                       uint64_t request_id) {
  Reply total = decode<Reply>(replies.front()).value();
  for (const MessageBody& reply : replies.subspan(1))
    merge_reply(total, decode<Reply>(reply).value());
  connection.send_reply(request_id, total);
}

class FrameRouter {
 public:
  FrameRouter(const Frame& frame, uint32_t shard_count)
      : frame_(frame), shard_count_(shard_count) {}

  ShardRoute route_to_destination() const {
    const uint32_t number = frame_.destination.shard_number;
    return {{{number == 0 ? 0 : (number - 1) % shard_count_, frame_.body}}};
  }

  template <typename Message>
  StatusOr<ShardRoute> route_by_group() const {
    const StatusOr<Message> message = decode<Message>(frame_.body);
    if (!message.ok()) return message.status();
    if constexpr (requires { message->capability; }) {
      // No genuine capability has this layout, so any shard refuses it.
      const FileLayout& layout = message->capability.layout;
      if (layout.stripe_size == 0 || layout.group_count == 0) return route_to_destination();
    }
    return ShardRoute{{{locate_shard(get_group(*message), shard_count_), frame_.body}}};
  }

  ShardRoute route_to_all(ShardRoute::Merger merger) const {
    ShardRoute route{.merge_replies = std::move(merger)};
    for (uint32_t index = 0; index < shard_count_; ++index)
      route.parts.push_back({index, frame_.body});
    return route;
  }

  // Gives each shard a copy of the request with only its own `items`. `make_merger` gets the index
  // of each item's part. A request without items, which is a probe, goes to all shards.
  template <typename Request, typename Item>
  StatusOr<ShardRoute> split_items(std::vector<Item> Request::* items, auto make_merger) const {
    StatusOr<Request> request = decode<Request>(frame_.body);
    if (!request.ok()) return request.status();
    std::vector<uint32_t> shard_indexes;
    std::vector<Request> requests;
    std::vector<size_t> part_indexes;
    for (Item& item : std::exchange((*request).*items, {})) {
      const uint32_t shard_index = locate_shard(get_group(item), shard_count_);
      part_indexes.push_back(std::ranges::find(shard_indexes, shard_index) - shard_indexes.begin());
      if (part_indexes.back() == requests.size()) {
        shard_indexes.push_back(shard_index);
        requests.push_back(*request);
      }
      (requests[part_indexes.back()].*items).push_back(std::move(item));
    }
    ShardRoute route{.merge_replies = make_merger(std::move(part_indexes))};
    if (requests.empty()) return route_to_all(std::move(route.merge_replies));
    for (size_t index = 0; index < requests.size(); ++index) {
      route.parts.push_back({shard_indexes[index], encode_message(requests[index])});
    }
    return route;
  }

  // As split_items(), for a reply that has one of `results` for each item, in the same order.
  template <typename Request, typename Item, typename Reply, typename Result>
  StatusOr<ShardRoute> split_in_order(std::vector<Item> Request::* items,
                                      std::vector<Result> Reply::* results) const {
    return split_items(items, [results](std::vector<size_t> part_indexes) {
      return [results, part_indexes = std::move(part_indexes)](
                 std::span<const MessageBody> bodies, Connection& connection, uint64_t request_id) {
        std::vector<Reply> replies;
        for (const MessageBody& body : bodies) replies.push_back(decode<Reply>(body).value());
        Reply total = replies.front();
        (total.*results).clear();
        std::vector<size_t> taken_counts(replies.size());
        for (const size_t index : part_indexes) {
          (total.*results).push_back((replies[index].*results).at(taken_counts[index]++));
        }
        connection.send_reply(request_id, total);
      };
    });
  }

 private:
  const Frame& frame_;
  uint32_t shard_count_;
};

}  // namespace

StatusOr<ShardRoute> route_frame(const Frame& frame, uint32_t shard_count) {
  const FrameRouter router(frame, shard_count);
  if (shard_count == 1) return router.route_to_destination();
  switch (frame.type) {
    case MessageType::kWrite:
      return router.route_by_group<WriteRequestPrefix>();
    case MessageType::kReserveResend:
      return router.route_by_group<BasicReserveResendRequest<WriteRequest>>();
    case MessageType::kRead:
      return router.route_by_group<ReadRequest>();
    case MessageType::kAppendRecord:
      return router.route_by_group<AppendRecordRequest>();
    case MessageType::kStageAppend:
      return router.route_by_group<StageAppendRequest>();
    case MessageType::kResize:
      return router.route_by_group<ResizeRequest>();
    case MessageType::kConfirmResize:
      return router.route_by_group<ConfirmResizeRequest>();
    case MessageType::kRaiseStripeBound:
      return router.route_by_group<RaiseStripeBoundRequest>();
    case MessageType::kPrepareFile:
      return router.route_by_group<PrepareFileRequest>();
    case MessageType::kFinishFile:
      return router.route_by_group<FinishFileRequest>();
    case MessageType::kGetDataAge:
      return router.route_by_group<GetDataAgeRequest>();
    case MessageType::kGetFileUse:
      return router.route_by_group<GetFileUseRequest>();
    case MessageType::kMarkTruncate:
      return router.route_by_group<MarkTruncateRequest>();
    case MessageType::kGetOutcome:
      return router.route_by_group<GetOutcomeRequest>();
    case MessageType::kGetEncodingFence:
      return router.route_by_group<GetEncodingFenceRequest>();
    case MessageType::kEncodeStripes:
      return router.route_by_group<EncodeStripesRequest>();
    case MessageType::kCommitStripes:
      return router.route_by_group<CommitStripesRequest>();
    case MessageType::kReleaseCopies:
      return router.route_by_group<ReleaseCopiesRequest>();
    case MessageType::kGetShadowUse:
      return router.route_by_group<GetShadowUseRequest>();
    case MessageType::kFetchTail:
      return router.route_by_group<FetchTailRequest>();
    case MessageType::kFetchAges:
      return router.route_by_group<FetchAgesRequest>();
    case MessageType::kScan:
      return router.route_by_group<ScanRequest>();
    case MessageType::kFetchRange:
      return router.route_by_group<FetchRangeRequest>();
    case MessageType::kReadSystemFile:
      return router.route_by_group<ReadSystemFileRequest>();
    case MessageType::kCompareExtents:
      return router.route_by_group<CompareExtentsRequest>();
    case MessageType::kReadCells:
    case MessageType::kStoreCell:
    case MessageType::kCommitCells:
      return router.route_by_group<CellRequestPrefix>();
    case MessageType::kSetShadows:
    case MessageType::kMoveCells:
      return router.route_to_all(send_merged_reply<EmptyReply>);
    case MessageType::kScrub:
      return router.route_by_group<ScrubRequest>();
    case MessageType::kScrubShardFiles:
      return router.route_to_all(send_merged_reply<ScrubReply>);
    case MessageType::kAddRecoveryRecord:
      return router.route_by_group<AddRecoveryRecordRequest>();
    case MessageType::kGetFences:
      return router.route_to_all(send_merged_reply<GetFencesReply>);
    case MessageType::kHeartbeat:
      return router.route_to_all(send_merged_reply<HeartbeatReply>);
    case MessageType::kUpdateMap:
      return router.route_to_all(send_merged_reply<UpdateMapReply>);
    case MessageType::kGetActivity:
      return router.route_to_all(send_merged_reply<GetActivityReply>);
    case MessageType::kGetPositions:
      return router.route_to_all(send_merged_reply<DiskReport>);
    case MessageType::kAcceptHistory:
      return router.route_to_all(send_merged_reply<EmptyReply>);
    case MessageType::kPollUsage:
      return router.route_to_all(send_merged_reply<PollUsageReply>);
    case MessageType::kDeleteInodes:
      return router.route_to_all(send_merged_reply<DeleteInodesReply>);
    case MessageType::kGetSize:
      return router.split_in_order(&GetSizeRequest::groups, &GetSizeReply::sizes);
    case MessageType::kMapData:
      return router.split_in_order(&MapDataRequest::groups, &MapDataReply::maps);
    case MessageType::kSeal:
      return router.split_in_order(&SealRequest::groups, &SealReply::results);
    case MessageType::kPrepare:
      return router.split_in_order(&PrepareRequest::tails, &PrepareReply::results);
    case MessageType::kConfirmEpochs:
      return router.split_items(&ConfirmEpochsRequest::epochs,
                                [](const auto&) { return send_merged_reply<ConfirmEpochsReply>; });
    default:
      return router.route_to_destination();
  }
}

}  // namespace ldfs
