#pragma once

#include <vector>

#include "protocol/control_messages.h"
#include "server/peer_channels.h"

namespace ldfs {

// Finds damaged extents and replaces them with valid copies from other servers.
class Repairer {
 public:
  // Starts the background scrub.
  Repairer(ServerContext& context, GroupTable& groups, PeerChannels& channels);

  // Returns the contents of `damaged` in sorted parts, and stores them if there is space. Fails
  // with EIO if no valid copy exists, and with EAGAIN if the caller should read the range again
  // later.
  Task<StatusOr<std::vector<Extent>>> repair_extent(GroupId group, Extent damaged);
  Task<StatusOr<ScrubReply>> handle(ScrubRequest request);

 private:
  enum class ScrubMode : uint8_t {
    kRequested,   // At full speed, and with a comparison against the other members.
    kBackground,  // Yields to client traffic.
  };

  Task<StatusOr<ScrubReply>> scrub_group(GroupId group, ScrubMode mode);
  Task<uint64_t> compare_with_members(GroupId group, std::vector<Extent> extents);
  Task<uint64_t> count_damaged_bytes(GroupId group, Extent damaged);
  Task<> run_periodic_scrub();
  Task<> run_damage_repair();

  ServerContext& context_;
  GroupTable& groups_;
  PeerChannels& channels_;
  TaskGroup tasks_;
};

}  // namespace ldfs
