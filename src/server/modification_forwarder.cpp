#include "server/modification_forwarder.h"

#include <absl/cleanup/cleanup.h>

#include "transport/timed_call.h"

namespace ldfs {
namespace {

constexpr size_t kMaxRequestCount = 65536;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryDelay = 250ms;

}  // namespace

Status ModificationForwarder::add_request(Session& session, MarkModifiedRequest request) {
  const ClusterKey& cluster_key = context_.options.cluster_key;
  LDFS_RETURN_IF_ERROR(check_access(cluster_key, session, request.capability, Access::kWrite));
  if (requests_.size() >= kMaxRequestCount) {
    return make_error(ENOSPC, "the server has {} pending modification times", kMaxRequestCount);
  }
  request.capability =
      sign_capability(cluster_key, context_.credential.identity, request.capability);
  const Identity& writer = session.connection->get_peer_identity();
  request.is_unprivileged_writer = writer.role == Role::kUser && writer.uid != 0;
  store_request({request, context_.runtime.clock.now() - request.delay.value_or(0s)});
  if (tasks_.empty()) tasks_.spawn(send_requests());
  return OkStatus();
}

void ModificationForwarder::store_request(const PendingRequest& pending) {
  const MarkModifiedRequest& request = pending.request;
  auto& [stored, close_time] =
      requests_.try_emplace(request.capability.layout.inode, pending).first->second;
  close_time = std::max(close_time, pending.close_time);
  stored.clears_set_id |= request.clears_set_id;
  stored.is_unprivileged_writer |= request.is_unprivileged_writer;
  if (request.capability.owner.change_time > stored.capability.owner.change_time) {
    stored.capability = request.capability;
  }
}

// Takes the inodes in turn, so that a request that always fails blocks no other.
Task<> ModificationForwarder::send_requests() {
  const std::vector<std::string>& addresses = context_.options.manager_addresses;
  Clock& clock = context_.runtime.clock;
  InodeId last_inode = 0;
  for (size_t attempt = 0; !requests_.empty(); ++attempt) {
    const std::shared_ptr<Connection> connection =
        Connection::connect(context_.runtime, addresses[attempt % addresses.size()],
                            context_.credential, {}, {[](const Frame&) {}, [](const Status&) {}});
    const absl::Cleanup close_connection = [&] { connection->close(); };
    while (!requests_.empty()) {
      const auto next = requests_.upper_bound(last_inode);
      PendingRequest pending =
          requests_.extract(next == requests_.end() ? requests_.begin() : next).mapped();
      last_inode = pending.request.capability.layout.inode;
      const TimePoint now = clock.now();
      pending.request.delay = now - pending.close_time;
      const auto reply = co_await call_with_timing(clock, *connection, pending.request, now,
                                                   now + kRequestTimeout);
      if (reply.ok() || get_errno(reply.status()) == ENOENT) continue;
      store_request(pending);
      co_await sleep_for(clock, kRetryDelay);
      break;
    }
  }
}

}  // namespace ldfs
