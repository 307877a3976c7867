#include "lease/lease_service.h"

#include "common/probe.h"
#include "protocol/request_outcome.h"
#include "transport/serve_request.h"

namespace ldfs {
namespace {

constexpr Duration kRetryDelay = 50ms;
// A manager that is partitioned from the leader must leave its client time to renew through
// another.
constexpr int kRenewalTimeoutsPerLease = 8;

// Any other error is that of a connection, or of a manager that does not lead.
bool is_final(const Status& status) {
  const int error_number = get_errno(status);
  return status.ok() || error_number == EALREADY || error_number == EBUSY || error_number == EUSERS;
}

// Without the right to read or write a file, a client can neither keep it nor lock it.
void verify_capabilities(const ClusterKey& cluster_key, const Identity& client,
                         UpdateLeaseRequest& request) {
  for (auto& [capability, is_open, is_created] : request.files) {
    is_open = is_open && (capability.can_read || capability.can_write) &&
              verify_capability(cluster_key, client, capability);
  }
}

}  // namespace

LeaseService::LeaseService(Runtime runtime, KeyValueStore& store, NamespaceStore& names,
                           LeaseOptions options, DeletionHooks hooks)
    : runtime_(runtime),
      store_(store),
      names_(names),
      options_(std::move(options)),
      hooks_(std::move(hooks)),
      leader_(runtime, options_.cluster_key) {}

void LeaseService::take_lead(Ballot ballot) {
  if (authority_ && !authority_->is_superseded() && authority_->get_ballot() == ballot) return;
  follow_leader("");
  authority_ = std::make_shared<LeaseAuthority>(runtime_, store_, names_, options_, hooks_, ballot);
}

void LeaseService::follow_leader(const std::string& address) {
  if (authority_) std::exchange(authority_, nullptr)->stop();
  leader_.set_address(address);
}

template <typename Request>
Task<StatusOr<typename Request::Reply>> LeaseService::call_authority(const Request& request) {
  const std::shared_ptr<LeaseAuthority> authority = authority_;
  if (!authority)
    co_return make_outcome_error(RequestOutcome::kUnknown, "the manager does not lead");
  co_return co_await authority->handle_request(request);
}

template <typename Request>
Task<StatusOr<typename Request::Reply>> LeaseService::call_leader(const Request& request) {
  Duration timeout = options_.leader_timeout;
  if constexpr (std::is_same_v<Request, WatchLocksRequest>) timeout += kMaxLockWatchTime;
  if constexpr (std::is_same_v<Request, UpdateLeaseRequest>) {
    if (request.lease != 0)
      timeout = std::min(timeout, options_.lease_duration / kRenewalTimeoutsPerLease);
  }
  for (const TimePoint deadline = runtime_.clock.now() + timeout;;) {
    const std::shared_ptr<Channel> leader = leader_.find_channel();
    if (leader) hit_probe<"lease.request_forwarded">();
    StatusOr<typename Request::Reply> reply = co_await (
        leader ? leader->call(request, deadline - runtime_.clock.now()) : call_authority(request));
    if (is_final(reply.status())) co_return reply;
    if (runtime_.clock.now() + kRetryDelay >= deadline) {
      co_return make_outcome_error(RequestOutcome::kUnknown,
                                   "the leading manager is unavailable: {}",
                                   get_message(reply.status()));
    }
    co_await sleep_for(runtime_.clock, kRetryDelay);
  }
}

template <typename Request>
Task<StatusOr<typename Request::Reply>> LeaseService::compute_reply(const Identity& peer,
                                                                    Request request) {
  StatusOr<typename Request::Reply> reply;
  if (peer.role == Role::kServer) {
    reply = co_await call_authority(request);
  } else if constexpr (std::is_same_v<Request, UpdateLeaseRequest>) {
    verify_capabilities(options_.cluster_key, peer, request);
    request.credential_id = peer.credential_id;
    reply = co_await call_leader(request);
    if (reply.ok() && reply->expiry_marker) {
      reply->expiry_marker->capability =
          sign_capability(options_.cluster_key, peer, {ExpiryMarker::kLayout});
    }
  } else {
    reply = co_await call_leader(request);
  }
  co_return reply;
}

template <typename Request>
bool LeaseService::start_request(const std::shared_ptr<ReplyChannel>& connection,
                                 const Frame& frame) {
  if (frame.type != Request::kType) return false;
  tasks_.spawn(serve_request<Request>(connection, frame, [this, connection](Request request) {
    return compute_reply(connection->get_peer_identity(), std::move(request));
  }));
  return true;
}

bool LeaseService::try_serve(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame) {
  return start_request<UpdateLeaseRequest>(connection, frame) ||
         start_request<EndLeaseRequest>(connection, frame) ||
         start_request<WatchLocksRequest>(connection, frame) ||
         start_request<TestLockRequest>(connection, frame);
}

void LeaseService::report_unlinked_files(const std::vector<UnlinkedFile>& files) {
  if (authority_) authority_->report_unlinked_files(files);
}

}  // namespace ldfs
