#include "server/modification_forwarder.h"

#include "transport/channel.h"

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
  store_request(request);
  if (tasks_.empty()) tasks_.spawn(send_requests());
  return OkStatus();
}

void ModificationForwarder::store_request(const MarkModifiedRequest& request) {
  const auto position = requests_.try_emplace(request.capability.layout.inode, request).first;
  position->second.clears_set_id |= request.clears_set_id;
}

Task<> ModificationForwarder::send_requests() {
  const std::vector<std::string>& addresses = context_.options.manager_addresses;
  for (size_t attempt = 0; !requests_.empty(); ++attempt) {
    Channel channel(context_.runtime, addresses[attempt % addresses.size()], context_.credential);
    while (!requests_.empty()) {
      const MarkModifiedRequest request = requests_.extract(requests_.begin()).mapped();
      const Status status = (co_await channel.call(request, kRequestTimeout)).status();
      if (status.ok() || get_errno(status) == ENOENT) continue;
      store_request(request);
      channel.close();
      co_await sleep_for(context_.runtime.clock, kRetryDelay);
      break;
    }
  }
}

}  // namespace ldfs
