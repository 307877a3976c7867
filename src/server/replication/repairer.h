#pragma once

#include <span>
#include <vector>

#include "protocol/control_messages.h"
#include "server/replication/peer_channels.h"

namespace ldfs {

struct FetchResult {
  std::vector<Extent> parts;  // What other servers had, sorted.
  // What no server that answered had, either valid or overwritten.
  std::vector<Extent> missing_parts;
  bool have_all_answered = true;
  bool has_superseded_parts = false;
};

struct RepairResult {
  // As in FetchResult.
  std::vector<Extent> parts;
  std::vector<Extent> missing_parts;
  uint64_t still_damaged_bytes = 0;  // Of `missing_parts`.
  // EIO if some bytes have no valid copy, and Refusal::kBusy if the caller should read them again
  // later.
  Status status;
  Status install_status;  // Of the attempt to store `parts` here.
};

// Finds damaged extents and replaces them with valid copies from other servers.
class Repairer {
 public:
  // Starts the background scrub.
  Repairer(ServerContext& context, GroupTable& groups, PeerChannels& channels);

  // Fetches the kDamaged ones of `extents`, which are sorted, from the other servers.
  Task<FetchResult> fetch_extents(GroupId group, std::span<const Extent> extents);
  // Also stores them if there is space.
  Task<RepairResult> repair_extents(GroupId group, std::span<const Extent> extents);
  Task<StatusOr<ScrubReply>> handle(ScrubRequest request);
  Task<StatusOr<ScrubReply>> handle(ScrubShardFilesRequest request);
  // Has `group` scrubbed in the background soon.
  void request_scrub(GroupId group) { suspected_groups_.insert(group); }

 private:
  enum class ScrubMode : uint8_t {
    kRequested,   // At full speed, and with a comparison against the other members.
    kBackground,  // Yields to client traffic.
  };

  Task<StatusOr<ScrubReply>> scrub_group(GroupId group, ScrubMode mode);
  // Returns once this copy is complete, or its backfill is blocked, deferred or not needed.
  Task<> wait_for_backfill(GroupId group);
  // Adds the repaired and unrecoverable bytes to `reply`, and returns RepairResult::install_status.
  Task<Status> repair_page(GroupId group, std::vector<Extent> extents, ScrubReply& reply);
  Task<uint64_t> compare_with_members(GroupId group, std::vector<Extent> extents);
  Task<uint64_t> count_damaged_bytes(GroupId group, std::span<const Extent> damaged);
  Task<> run_periodic_scrub();
  Task<> run_damage_repair();

  ServerContext& context_;
  GroupTable& groups_;
  PeerChannels& channels_;
  absl::btree_set<GroupId> suspected_groups_;
  TaskGroup tasks_;
};

}  // namespace ldfs
