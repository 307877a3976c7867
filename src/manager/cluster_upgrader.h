#pragma once

#include "manager/manager_context.h"
#include "protocol/upgrade_messages.h"
#include "transport/reply_channel.h"

namespace ldfs {

// Serves the messages of protocol/upgrade_messages.h. Any manager may raise the feature level.
class ClusterUpgrader {
 public:
  explicit ClusterUpgrader(ManagerContext& context) : context_(context) {}

  // Returns whether it serves `frame`.
  bool try_serve(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame);

 private:
  // Each node's name and release, which is empty if the node does not answer.
  using NodeReleases = std::vector<std::pair<std::string, std::optional<Release>>>;

  Task<StatusOr<UpgradeClusterReply>> raise_level(UpgradeClusterRequest request);
  // Leaves out the removed nodes.
  Task<NodeReleases> collect_releases();

  ManagerContext& context_;
  TaskGroup tasks_;
};

}  // namespace ldfs
