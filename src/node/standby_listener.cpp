#include "node/standby_listener.h"

#include "protocol/request_outcome.h"
#include "transport/serve_request.h"

namespace ldfs {

StandbyListener::StandbyListener(Runtime runtime, const ManagerOptions& options,
                                 NamespaceCache* cache, std::function<std::string()> get_reason)
    : get_reason_(std::move(get_reason)),
      connections_(options.max_client_connections,
                   std::bind_front(&StandbyListener::handle_frame, this)),
      acceptor_(Acceptor::listen(runtime, {options.listen_address, options.cluster_key},
                                 std::bind_front(&ConnectionList::add_connection, &connections_))) {
  if (cache != nullptr) voter_.emplace(runtime.random, *cache, [] {});
}

template <typename Request>
Task<StatusOr<typename Request::Reply>> StandbyListener::call_voter(Request request) {
  NamespaceVoter& voter = voter_.value();
  if constexpr (std::is_same_v<Request, FenceVoterRequest>) {
    // Without etcd, only the cache shows that a leader has outdated data.
    const std::optional<NamespacePosition> position = voter.get_frames().get_position();
    if (position && position->generation > request.generation) {
      co_return make_error(EAGAIN, "the manager's cache is of a later generation");
    }
  }
  co_return co_await voter.handle_request(std::move(request));
}

template <typename Request>
bool StandbyListener::try_serve(const std::shared_ptr<Connection>& connection, const Frame& frame) {
  if (frame.type != Request::kType) return false;
  tasks_.spawn(serve_request<Request>(
      connection, frame, std::bind_front(&StandbyListener::call_voter<Request>, this)));
  return true;
}

void StandbyListener::handle_frame(const std::shared_ptr<Connection>& connection,
                                   const Frame& frame) {
  if (voter_ && connection->get_peer_identity().role == Role::kServer &&
      (try_serve<FenceVoterRequest>(connection, frame) ||
       try_serve<ReadVoterFramesRequest>(connection, frame) ||
       try_serve<ReadVoterCacheRequest>(connection, frame))) {
    return;
  }
  connection->send_error(frame.request_id,
                         make_outcome_status(RequestOutcome::kUnknown, get_reason_()));
}

}  // namespace ldfs
