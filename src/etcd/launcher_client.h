#pragma once

#include "etcd/launcher_messages.h"
#include "etcd/launcher_options.h"
#include "transport/channel.h"

namespace ldfs::etcd {

// Sends requests to the launchers of `managers`.
class LauncherClient {
 public:
  LauncherClient(Runtime runtime, const ClusterKey& cluster_key,
                 const std::vector<ManagerEndpoints>& managers);

  // Returns the reports of the launchers that answer.
  Task<std::vector<LauncherReport>> collect_reports();
  // Marks the unreachable manager `name` as removed on the others, and returns how many they are.
  Task<StatusOr<size_t>> remove_manager(std::string name);

 private:
  // Returns the replies that are not errors.
  template <typename Request>
  Task<std::vector<typename Request::Reply>> call_all_peers(Request request);

  Clock& clock_;
  std::list<Channel> channels_;
};

}  // namespace ldfs::etcd
