#pragma once

#include <memory>
#include <string>

#include "transport/channel.h"

namespace ldfs {

// A manager's channel to the leading manager, which follows the elections.
class LeaderChannel {
 public:
  LeaderChannel(Runtime runtime, const ClusterKey& cluster_key)
      : runtime_(runtime), credential_(issue_credential(cluster_key, {.role = Role::kServer})) {}

  // `address` is empty if no other manager leads. A change fails the calls in progress.
  void set_address(const std::string& address) {
    if (channel_ && channel_->get_address() == address) return;
    const std::shared_ptr<Channel> previous = std::exchange(
        channel_,
        address.empty() ? nullptr : std::make_shared<Channel>(runtime_, address, credential_));
    if (previous) previous->close();
  }
  // Null while the address is empty.
  std::shared_ptr<Channel> find_channel() const { return channel_; }

 private:
  Runtime runtime_;
  Credential credential_;
  std::shared_ptr<Channel> channel_;
};

}  // namespace ldfs
