#include "server/dispatcher.h"

#include "protocol/layout.h"
#include "protocol/message_rules.h"
#include "transport/serve_request.h"

namespace ldfs {
namespace {

constexpr size_t kMaxRequestsPerSession = 8192;
constexpr Duration kMaxRouteWait = 10s;
constexpr Duration kStallReportDuration = 1s;
// Lets the last replies leave before the connections are reset.
constexpr Duration kFinalFlushDelay = 50ms;

Task<> count_request(std::shared_ptr<Session> session, Task<> request) {
  ++session->request_count;
  co_await request;
  --session->request_count;
}

StatusOr<WriteRequest> decode_write_request(const Frame& frame) {
  if (frame.type == MessageType::kWrite) return decode_request<WriteRequest>(frame);
  auto request = decode_request<BasicReserveResendRequest<WriteRequest>>(frame);
  if (!request.ok()) return request.status();
  return std::move(request->write);
}

}  // namespace

Dispatcher::Dispatcher(ServerContext context, const MapDelta& map, ProcessLinks& links,
                       size_t loop_index)
    : context_(std::move(context)),
      groups_(context_,
              [this](GroupId group) {
                writes_.handle_group_change(group);
                backfiller_.handle_group_change();
              }),
      copy_channels_(context_, groups_),
      writes_(context_, groups_, cell_network_, repairer_,
              [this](GroupId group, const FileLayout& layout) {
                return participant_.request_outcome(group, layout);
              }),
      group_caller_(context_, groups_, links, loop_index),
      backups_(context_, groups_),
      confirmer_(context_, groups_),
      repairer_(context_, groups_, copy_channels_),
      reads_(context_, groups_, confirmer_, repairer_, participant_),
      peers_(context_, groups_),
      control_(context_, groups_),
      backfiller_(context_, groups_, copy_channels_) {
  groups_.apply_delta(map);
}

template <typename Request, typename Handler>
Status Dispatcher::start_request(const std::shared_ptr<Session>& session, Frame frame,
                                 Handler handler) {
  if (session->request_count >= kMaxRequestsPerSession) {
    return make_refusal(Refusal::kBusy, "the connection has {} requests in progress",
                        session->request_count);
  }
  requests_.spawn(count_request(
      session, serve_request<Request>(session->connection, std::move(frame), handler)));
  return OkStatus();
}

template <typename Request, typename Service>
Status Dispatcher::call_service(const std::shared_ptr<Session>& session, Frame frame,
                                Service& service) {
  return start_request<Request>(session, std::move(frame), [&](Request request) {
    return service.handle(std::move(request));
  });
}

template <typename Request>
Status Dispatcher::call_coordinator(const std::shared_ptr<Session>& session, Frame frame) {
  return start_request<Request>(session, std::move(frame), [&](Request request) {
    return coordinator_.handle(session, std::move(request));
  });
}

template <typename Request>
Status Dispatcher::pass_to_writes(const std::shared_ptr<Session>& session,
                                  StatusOr<Request> request, Frame& frame) {
  if (!request.ok()) return request.status();
  return writes_.handle_write(session, std::move(frame), *std::move(request));
}

template <typename Message>
Status Dispatcher::pass_to_backups(Session& session, const Frame& frame) {
  StatusOr<Message> message = decode<Message>(frame.body);
  return message.ok() ? backups_.handle(session, *std::move(message)) : message.status();
}

Status Dispatcher::dispatch(const std::shared_ptr<Session>& session, Frame frame) {
  switch (frame.type) {
    case MessageType::kWrite:
    case MessageType::kReserveResend:
      return pass_to_writes(session, decode_write_request(frame), frame);
    case MessageType::kAppendRecord:
      return pass_to_writes(session, decode_request<AppendRecordRequest>(frame), frame);
    case MessageType::kStageAppend:
      return pass_to_writes(session, decode_request<StageAppendRequest>(frame), frame);
    case MessageType::kResize:
      return call_coordinator<ResizeRequest>(session, std::move(frame));
    case MessageType::kConfirmResize:
      return call_coordinator<ConfirmResizeRequest>(session, std::move(frame));
    case MessageType::kRaiseStripeBound:
      return call_coordinator<RaiseStripeBoundRequest>(session, std::move(frame));
    case MessageType::kRead:
      return start_request<ReadRequest>(session, std::move(frame), [&](ReadRequest request) {
        return read(*session, std::move(request));
      });
    case MessageType::kGetSize:
      return start_request<GetSizeRequest>(session, std::move(frame), [&](GetSizeRequest request) {
        return reads_.get_size(*session, std::move(request));
      });
    case MessageType::kMapData:
      return start_request<MapDataRequest>(session, std::move(frame), [&](MapDataRequest request) {
        return reads_.map_data(*session, std::move(request));
      });
    case MessageType::kReadCells:
      return start_request<ReadCellsRequest>(
          session, std::move(frame), [&](ReadCellsRequest request) {
            return cells_.read_cells(*session, std::move(request));
          });
    case MessageType::kGetFences:
      return call_service<GetFencesRequest>(session, std::move(frame), *this);
    case MessageType::kGetRoutes:
      return call_service<GetRoutesRequest>(session, std::move(frame), *this);
    case MessageType::kOpenRelay:
    case MessageType::kWriteRelay:
    case MessageType::kReadRelay:
      return relays_.handle_frame(session, std::move(frame));
    case MessageType::kHeartbeat:
      return start_request<HeartbeatRequest>(
          session, std::move(frame),
          [this, role = session->connection->get_peer_identity().role](HeartbeatRequest request) {
            if (role == Role::kServer) groups_.record_clock_reading(request.min_time);
            return handle(request);
          });
    case MessageType::kGetActivity:
      session->connection->send_reply(
          frame.request_id, GetActivityReply{context_.activity.list_bursts(context_.now())});
      return OkStatus();
    case MessageType::kScrub:
      return start_request<ScrubRequest>(session, std::move(frame), [&](ScrubRequest request) {
        return is_cell_group(request.group) ? cell_auditor_.handle(request)
                                            : repairer_.handle(request);
      });
    case MessageType::kScrubShardFiles:
      return call_service<ScrubShardFilesRequest>(session, std::move(frame), repairer_);
    default:
      return dispatch_server_message(session, std::move(frame));
  }
}

Status Dispatcher::dispatch_server_message(const std::shared_ptr<Session>& session, Frame frame) {
  switch (frame.type) {
    case MessageType::kOpenReplication:
      return pass_to_backups<OpenReplication>(*session, frame);
    case MessageType::kAnnounceEpoch:
      return pass_to_backups<AnnounceEpoch>(*session, frame);
    case MessageType::kAppend:
      return pass_to_backups<Append>(*session, frame);
    case MessageType::kCommit:
      return pass_to_backups<Commit>(*session, frame);
    case MessageType::kRequestCredit:
      return pass_to_backups<RequestCredit>(*session, frame);
    case MessageType::kReportClock:
      return pass_to_backups<ReportClock>(*session, frame);
    case MessageType::kConfirmEpochs:
      return call_service<ConfirmEpochsRequest>(session, std::move(frame), peers_);
    case MessageType::kFetchTail:
      return call_service<FetchTailRequest>(session, std::move(frame), peers_);
    case MessageType::kFetchAges:
      return call_service<FetchAgesRequest>(session, std::move(frame), peers_);
    case MessageType::kScan:
      return call_service<ScanRequest>(session, std::move(frame), peers_);
    case MessageType::kFetchRange:
      return call_service<FetchRangeRequest>(session, std::move(frame), peers_);
    case MessageType::kReadSystemFile:
      return call_service<ReadSystemFileRequest>(session, std::move(frame), peers_);
    case MessageType::kCompareExtents:
      return call_service<CompareExtentsRequest>(session, std::move(frame), peers_);
    case MessageType::kPrepareFile:
      return call_service<PrepareFileRequest>(session, std::move(frame), participant_);
    case MessageType::kFinishFile:
      return call_service<FinishFileRequest>(session, std::move(frame), participant_);
    case MessageType::kGetDataAge:
      return call_service<GetDataAgeRequest>(session, std::move(frame), participant_);
    case MessageType::kGetFileUse:
      return call_service<GetFileUseRequest>(session, std::move(frame), participant_);
    case MessageType::kMarkTruncate:
      return call_service<MarkTruncateRequest>(session, std::move(frame), participant_);
    case MessageType::kGetOutcome:
      return call_service<GetOutcomeRequest>(session, std::move(frame), coordinator_);
    case MessageType::kStoreCell:
      return call_service<StoreCellRequest>(session, std::move(frame), cells_);
    case MessageType::kCommitCells:
      return call_service<CommitCellsRequest>(session, std::move(frame), cells_);
    case MessageType::kSetShadows:
      return call_service<SetShadowsRequest>(session, std::move(frame), cell_auditor_);
    case MessageType::kMoveCells:
      return call_service<MoveCellsRequest>(session, std::move(frame), cell_auditor_);
    case MessageType::kGetEncodingFence:
      return call_service<GetEncodingFenceRequest>(session, std::move(frame), encoding_);
    case MessageType::kEncodeStripes:
      return call_service<EncodeStripesRequest>(session, std::move(frame), encoding_);
    case MessageType::kCommitStripes:
      return call_service<CommitStripesRequest>(session, std::move(frame), encoding_);
    case MessageType::kReleaseCopies:
      return call_service<ReleaseCopiesRequest>(session, std::move(frame), encoding_);
    case MessageType::kGetShadowUse:
      return call_service<GetShadowUseRequest>(session, std::move(frame), encoding_);
    case MessageType::kUpdateMap:
      return call_service<UpdateMapRequest>(session, std::move(frame), control_);
    case MessageType::kSeal:
      return call_service<SealRequest>(session, std::move(frame), control_);
    case MessageType::kPrepare:
      return call_service<PrepareRequest>(session, std::move(frame), control_);
    case MessageType::kPollUsage:
      return call_service<PollUsageRequest>(session, std::move(frame), usage_);
    case MessageType::kDeleteInodes:
      return call_service<DeleteInodesRequest>(session, std::move(frame), control_);
    default:
      return make_unknown_message_error(frame.type);
  }
}

Task<StatusOr<GetFencesReply>> Dispatcher::handle(GetFencesRequest /*request*/) {
  co_return GetFencesReply{groups_.get_map().get_revision(), writes_.list_fences(),
                           context_.get_server_time(context_.now())};
}

Task<StatusOr<RouteDelta>> Dispatcher::handle(GetRoutesRequest request) {
  const TimePoint deadline =
      context_.now() + std::min(clamp_duration(request.max_wait), kMaxRouteWait);
  if (context_.now() >= stall_expiry_time_ ||
      request.longest_stall.wait_time > longest_stall_.wait_time) {
    longest_stall_ = request.longest_stall;
    stall_expiry_time_ = context_.now() + kStallReportDuration;
  }
  ++waiting_client_count_;
  while (groups_.get_map().get_revision() <= request.known_revision && context_.now() < deadline) {
    co_await groups_.get_map_condition().wait_for(deadline - context_.now());
  }
  --waiting_client_count_;
  co_return groups_.get_map().get_routes(request.known_revision);
}

Task<StatusOr<HeartbeatReply>> Dispatcher::handle(HeartbeatRequest request) {
  StatusOr<HeartbeatReply> reply = co_await control_.handle(request);
  if (!reply.ok()) co_return reply;
  reply->is_stopping = is_stopping_;
  reply->release = context_.runtime.release;
  reply->cells = cell_auditor_.make_report();
  reply->waiting_client_count = waiting_client_count_;
  if (context_.now() < stall_expiry_time_) reply->longest_stall = longest_stall_;
  PeerReports reports = writes_.get_peer_reports();
  confirmer_.report_stalls(reports);
  context_.recovery.get_files().report_stalls(reports);
  relays_.report_tunnels(reports);
  for (auto& [server, report] : reports) {
    report.server = server;
    reply->peers.push_back(report);
  }
  co_return reply;
}

Task<StatusOr<ReplyWithData<ReadReply>>> Dispatcher::read(Session& session, ReadRequest request) {
  StatusOr<ReadReply> reply = co_await reads_.read(session, request);
  if (!reply.ok()) co_return reply.status();
  reply->fence = writes_.get_fence(locate_group(request.capability.layout, request.range.begin));
  co_return detach_reply_data(request, *std::move(reply));
}

void Dispatcher::handle_close(const Session& session) {
  writes_.handle_close(session);
  backups_.handle_close(session);
  relays_.handle_close(session);
}

void Dispatcher::handle_durable(uint64_t sequence) {
  backups_.handle_durable(sequence);
  writes_.handle_durable(sequence);
}

Task<> Dispatcher::hand_over() {
  is_stopping_ = true;
  const TimePoint deadline = context_.now() + context_.options.handover_timeout;
  const auto is_member = [this](GroupId group) { return groups_.is_member(group); };
  while (context_.now() < deadline && std::ranges::any_of(groups_.get_held_groups(), is_member)) {
    co_await groups_.get_map_condition().wait_for(deadline - context_.now());
  }
  co_await sleep_for(context_.runtime.clock, kFinalFlushDelay);
}

}  // namespace ldfs
