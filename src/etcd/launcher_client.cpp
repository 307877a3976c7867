#include "etcd/launcher_client.h"

namespace ldfs::etcd {
namespace {

constexpr Duration kRequestTimeout = 2s;

}  // namespace

LauncherClient::LauncherClient(Runtime runtime, const ClusterKey& cluster_key,
                               const std::vector<ManagerEndpoints>& managers)
    : clock_(runtime.clock) {
  const Credential credential = issue_credential(cluster_key, {.role = Role::kServer});
  for (const ManagerEndpoints& manager : managers) {
    channels_.emplace_back(runtime, manager.launcher_address, credential);
  }
}

template <typename Request>
Task<std::vector<typename Request::Reply>> LauncherClient::call_all_peers(Request request) {
  std::vector<Task<StatusOr<typename Request::Reply>>> calls;
  calls.reserve(channels_.size());
  for (Channel& channel : channels_) calls.push_back(channel.call(request, kRequestTimeout));
  std::vector<typename Request::Reply> replies;
  for (auto& reply : co_await wait_for_all(clock_, std::move(calls))) {
    if (reply.ok()) replies.push_back(std::move(*reply));
  }
  co_return replies;
}

Task<std::vector<LauncherReport>> LauncherClient::collect_reports() {
  return call_all_peers(GetLauncherReportRequest{});
}

Task<StatusOr<size_t>> LauncherClient::remove_manager(std::string name) {
  const std::vector<LauncherReport> reports = co_await collect_reports();
  if (reports.empty()) co_return make_error(EHOSTUNREACH, "no manager answers");
  if (std::ranges::count(reports, name, &LauncherReport::name) != 0) {
    co_return make_error(EBUSY, "{} is running; stop it first", name);
  }
  const size_t reply_count = (co_await call_all_peers(RemoveManagerRequest{name})).size();
  if (reply_count < reports.size()) {
    co_return make_error(EIO, "only {} of {} running managers recorded the removal; repeat it",
                         reply_count, reports.size());
  }
  co_return reply_count;
}

}  // namespace ldfs::etcd
