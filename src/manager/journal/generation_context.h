#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "manager/journal/namespace_root.h"
#include "manager/journal/namespace_voter.h"
#include "manager/manager_context.h"
#include "transport/channel.h"

namespace ldfs {

// Votes do not wait for a second loop of the voter.
inline constexpr Destination kManagerMainLoop{.shard_number = 1};

// Returns the names of the managers that are not removed, this one included, in order.
std::vector<std::string> list_voter_names(const ManagerContext& context);

// What the parts of one generation share on its leader. It outlives all of them.
struct GenerationContext {
  struct Peer {
    Peer(std::string manager_name, const ManagerContext& context);

    std::string name;
    Channel channel;
  };

  GenerationContext(ManagerContext& manager_context, NamespaceVoter& own_voter);

  size_t get_majority_size() const { return (voter_names.size() / 2) + 1; }
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_peer(Peer& peer, Request request) {
    return peer.channel.call(std::move(request), 2 * manager.options.failure_timeout);
  }
  // Ends the generation soon, outside this call.
  void report_failure(const Status& status) const { failure.set_value(status); }

  ManagerContext& manager;
  Clock& clock = manager.runtime.clock;
  NamespaceVoter& voter;
  RootStore roots{manager.key_value_store};
  std::vector<std::string> voter_names = list_voter_names(manager);
  std::deque<Peer> peers;  // The other voters.
  Future<Status> failure{clock};
};

}  // namespace ldfs
