#include "manager/request_dispatcher.h"

#include <functional>

#include "protocol/message_rules.h"
#include "protocol/request_outcome.h"
#include "transport/serve_request.h"

namespace ldfs {
namespace {

bool is_part_of_report(const Frame& frame) {
  if (frame.type != MessageType::kForwardChange)
    return frame.type == MessageType::kReportWrites || frame.type == MessageType::kReadManagerClock;
  const auto header = decode<ForwardedChangeHeader>(frame.body);
  return header.ok() && header->request_type == MessageType::kReportWrites;
}

}  // namespace

RequestDispatcher::RequestDispatcher(ManagerContext& context, RoleController& role,
                                     RevocationService& revocations, StatusService& status)
    : context_(context),
      role_(role),
      revocations_(revocations),
      status_(status),
      registry_(context.store, context.monitor),
      admin_(context, role, registry_, revocations) {}

void RequestDispatcher::dispatch_frame(const std::shared_ptr<ReplyChannel>& connection,
                                       const Frame& frame) {
  ++request_count_;
  if (connection->get_peer_identity().role == Role::kServer && is_part_of_report(frame)) {
    ++report_request_count_;
  }
  const Status status = check_request(connection->get_peer_identity().role, frame.type);
  if (!status.ok()) {
    connection->send_error(frame.request_id, status);
  } else if (!start_request(connection, frame)) {
    connection->reject_message(frame);
  }
}

void RequestDispatcher::confirm_reads(ReadBatch batch, absl::AnyInvocable<void(bool)> on_result) {
  tasks_.spawn(run_confirmation(std::move(batch), std::move(on_result)));
}

// Every role may send each of the reads, at each feature level.
Task<> RequestDispatcher::run_confirmation(ReadBatch batch,
                                           absl::AnyInvocable<void(bool)> on_result) {
  const auto admit_opens = [this](const NamespaceView& view) {
    return role_.get_namespace_service().admit_opens(view);
  };
  const bool is_confirmed = check_request(Role::kUser, MessageType::kLookup).ok() &&
                            (co_await role_.get_namespace_leader().confirm_reads(
                                 batch.generation_number, batch.opened_files, admit_opens))
                                .ok();
  if (is_confirmed) request_count_ += batch.read_count;
  on_result(is_confirmed);
}

Status RequestDispatcher::check_request(Role role, MessageType type) const {
  LDFS_RETURN_IF_ERROR(check_message_sender(type, role));
  LDFS_RETURN_IF_ERROR(check_message_level(type, context_.get_state().map.get_feature_level()));
  if (type == MessageType::kGetStatus || type == MessageType::kGetRelease) return OkStatus();
  if (context_.get_state().is_rolled_back) return make_rollback_error();
  if (role_.is_serving() && type >= MessageType::kLookup) return role_.check_not_superseded();
  // An admission or a removal can complete a server quorum.
  if (role_.is_serving() || (role_.has_started() && (type == MessageType::kAdmitServer ||
                                                     type == MessageType::kSetServerMode))) {
    return OkStatus();
  }
  return make_outcome_error(
      RequestOutcome::kUnknown, "manager {:?} {}", context_.options.name,
      role_.has_started() ? "waits for a server quorum; see `ldfs status`" : "is starting");
}

template <typename Request, typename Handler>
bool RequestDispatcher::try_serve(const std::shared_ptr<ReplyChannel>& connection,
                                  const Frame& frame, Handler handle) {
  if (frame.type != Request::kType) return false;
  tasks_.spawn(serve_request<Request>(connection, frame, std::move(handle)));
  return true;
}

template <typename... Requests, typename Service>
bool RequestDispatcher::try_service(const std::shared_ptr<ReplyChannel>& connection,
                                    const Frame& frame, Service& service) {
  const auto handle = [&service](auto request) {
    return service.handle_request(std::move(request));
  };
  return (try_serve<Requests>(connection, frame, handle) || ...);
}

template <typename... Requests>
bool RequestDispatcher::try_voter(const std::shared_ptr<ReplyChannel>& connection,
                                  const Frame& frame) {
  return (try_serve<Requests>(connection, frame,
                              std::bind_front(&RequestDispatcher::call_voter<Requests>, this)) ||
          ...);
}

// A leader with another ballot has other data in etcd.
template <typename Request>
Task<StatusOr<typename Request::Reply>> RequestDispatcher::call_voter(Request request) {
  if constexpr (std::is_same_v<Request, FenceVoterRequest>) {
    if (request.generation.ballot != context_.get_state().lineage.history.ballot) {
      co_return make_error(EAGAIN, "manager {:?} has another ballot", context_.options.name);
    }
  }
  co_return co_await role_.get_namespace_leader().get_voter().handle_request(std::move(request));
}

bool RequestDispatcher::start_request(const std::shared_ptr<ReplyChannel>& connection,
                                      const Frame& frame) {
  if (frame.type >= MessageType::kLookup) {
    if (!role_.get_lease_service().try_serve(connection, frame)) {
      role_.get_namespace_service().handle_frame(connection, frame);
    }
    return true;
  }
  return try_service<GetStatusRequest>(connection, frame, status_) ||
         upgrader_.try_serve(connection, frame) ||
         try_service<SyncRevocationsRequest>(connection, frame, revocations_) ||
         try_service<SetServerModeRequest, RevokeCredentialRequest, AcceptDataLossRequest>(
             connection, frame, admin_) ||
         try_serve<GetRoutesRequest>(connection, frame,
                                     std::bind_front(&RequestDispatcher::get_routes, this)) ||
         try_voter<VoteRequest, FenceVoterRequest, ReadVoterFramesRequest, ReadVoterCacheRequest,
                   WriteVoterCacheRequest>(connection, frame) ||
         try_serve<RegisterServerRequest>(
             connection, frame, std::bind_front(&ServerRegistry::register_server, &registry_)) ||
         try_serve<AdmitServerRequest>(
             connection, frame,
             std::bind_front(&HistoryGuard::admit_server, &context_.history_guard));
}

// The copy may be a round old, and it still serves while etcd is down. Servers have newer routes.
Task<StatusOr<RouteDelta>> RequestDispatcher::get_routes(GetRoutesRequest request) {
  const ClusterMap& map = context_.get_state().map;
  if (request.source_seed) co_return map.get_routes_or_sources(*request.source_seed);
  co_return map.get_routes(request.known_revision);
}

}  // namespace ldfs
