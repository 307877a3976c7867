// Messages to managers that raise the cluster's feature level.
#pragma once

#include "common/release.h"
#include "protocol/message_type.h"

namespace ldfs {

// Between managers. It is also answered by a manager that does not serve.
struct GetReleaseRequest {
  static constexpr MessageType kType = MessageType::kGetRelease;
  using Reply = Release;
};

struct UpgradeClusterReply {
  FeatureLevel previous_level = kBaseFeatureLevel;
  FeatureLevel feature_level = kBaseFeatureLevel;
};

// Raises the level to the highest that the sender or any node supports. Fails with EBUSY, and names
// the nodes, if one that is not removed lacks that level or does not answer.
struct UpgradeClusterRequest {
  static constexpr MessageType kType = MessageType::kUpgradeCluster;
  using Reply = UpgradeClusterReply;

  FeatureLevel max_feature_level = kBaseFeatureLevel;  // Of the sender.
};

}  // namespace ldfs
